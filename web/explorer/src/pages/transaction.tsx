import type { Hex, TransactionBody } from '@dervanta/sdk';

import { classifyFailure } from '../chain/failure.js';
import { useQuery } from '../chain/use-query.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OperationSummary, OutcomeBadge, OutcomeDetail } from '../components/operation.js';
import { QueryView } from '../components/query-view.js';
import { HexValue, IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';

export function TransactionPage({ id }: { id: Hex }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getTransactionBody(id, { signal }), [id]);
  // Without an index, a node can still prove the receipt of a recent transaction.
  const isIndexMissing = query.status === 'failed' && classifyFailure(query.error) !== 'unknown';
  return (
    <Page title="Transaction" subtitle={<HexValue hex={id} label="transaction ID" />}>
      {isIndexMissing && <TransactionFacts id={id} />}
      <QueryView query={query}>{(body) => <TransactionFacts id={id} body={body} />}</QueryView>
    </Page>
  );
}

/** `body` hashes to `id`, but only the receipt proves that its sender signed it. */
function TransactionFacts({ id, body }: { id: Hex; body?: TransactionBody }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getReceipt(id, { expiry: body?.expiry, signal }), [id]);
  const isVerified = query.status === 'ready';
  return (
    <>
      {body && (
        <Section title="Request" trust={isVerified ? 'verified' : 'reported'}>
          <dl class="facts">
            <Fact label="Operation">
              <OperationSummary operation={body.operation} />
            </Fact>
            <Fact label="Sender">
              <IndexLink kind="address" index={body.sender} />
            </Fact>
            <Fact label="Valid until">height {formatNumber(body.expiry)}</Fact>
          </dl>
        </Section>
      )}
      <Section title="Receipt" trust={isVerified ? 'verified' : undefined}>
        <QueryView query={query}>
          {({ height, value: outcome }) => (
            <dl class="facts">
              <Fact label="Status">
                <OutcomeBadge outcome={outcome} />
              </Fact>
              <Fact label="Result">
                <OutcomeDetail outcome={outcome} operation={body?.operation} />
              </Fact>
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
