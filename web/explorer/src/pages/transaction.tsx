import type { Hex, TransactionBody } from '@dervanta/sdk';

import { classifyFailure } from '../chain/failure.js';
import { type Query, useQuery } from '../chain/use-query.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OperationSummary, OutcomeBadge, OutcomeDetail } from '../components/operation.js';
import { QueryView } from '../components/query-view.js';
import { EmptyState, LoadingState, Notice } from '../components/status.js';
import { HexValue, IndexLink, Name } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatNumber } from '../text/format.js';

export function TransactionPage({ id }: { id: Hex }) {
  return (
    <Page title="Transaction" subtitle={<HexValue hex={id} label="transaction ID" />}>
      <TransactionView id={id} />
    </Page>
  );
}

function getFailureKind<T>(query: Query<T>) {
  return query.status === 'failed' ? classifyFailure(query.error) : undefined;
}

function TransactionView({ id }: { id: Hex }) {
  const { client } = useExplorer();
  const bodyQuery = useQuery((signal) => client.getTransactionBody(id, { signal }), [id]);
  const body = bodyQuery.status === 'ready' ? bodyQuery.value : undefined;
  // Without the body's expiry, a node can still prove the receipt of a recent transaction.
  const receiptQuery = useQuery(
    (signal) => client.getReceipt(id, { expiry: body?.expiry, signal }),
    [id, body?.expiry],
  );
  const isVerified = receiptQuery.status === 'ready';
  const bodyFailure = getFailureKind(bodyQuery);
  if (bodyQuery.status === 'loading') return <LoadingState />;
  if (!body && !isVerified) {
    if (bodyFailure !== 'not_final') return <QueryView query={bodyQuery}>{() => null}</QueryView>;
    return (
      <Notice tone="info" title="Pending">
        <p>A node reports that it waits for a final block. The page updates by itself.</p>
      </Notice>
    );
  }
  return (
    <>
      <Section title="Request" trust={body && (isVerified ? 'verified' : 'reported')}>
        {bodyFailure === 'not_final' || bodyFailure === 'unknown' ? (
          // The receipt proves that these answers of the index are out of date or false.
          <EmptyState>No node has supplied the request yet.</EmptyState>
        ) : (
          <QueryView query={bodyQuery}>{(body) => <RequestFacts body={body} />}</QueryView>
        )}
      </Section>
      <Section title="Receipt" trust={isVerified ? 'verified' : undefined}>
        <QueryView query={receiptQuery}>
          {({ height, value: outcome, fee }) => (
            <dl class="facts">
              <Fact label="Status">
                <OutcomeBadge outcome={outcome} />
              </Fact>
              <Fact label="Result">
                <OutcomeDetail outcome={outcome} operation={body?.operation} />
              </Fact>
              {fee !== null && <Fact label="Fee">{formatCoins(fee)}</Fact>}
              <Fact label="Final in">
                <IndexLink kind="block" index={height} />
              </Fact>
            </dl>
          )}
        </QueryView>
      </Section>
    </>
  );
}

/** `body` hashes to the transaction's ID, but only the receipt proves that its sender signed it. */
function RequestFacts({ body }: { body: TransactionBody }) {
  return (
    <dl class="facts">
      <Fact label="Operation">
        <OperationSummary operation={body.operation} />
      </Fact>
      <Fact label="Sender">
        <IndexLink kind="address" index={body.sender} />
      </Fact>
      {body.extensions?.map(
        (extension) =>
          extension.type === 'memo' && (
            <Fact label="Memo">
              <Name name={extension.text} />
            </Fact>
          ),
      )}
      {body.maxFee !== undefined && <Fact label="Maximum fee">{formatCoins(body.maxFee)}</Fact>}
      <Fact label="Valid until">height {formatNumber(body.expiry)}</Fact>
    </dl>
  );
}
