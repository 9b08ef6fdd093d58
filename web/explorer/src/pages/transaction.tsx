import type { Hex, TransactionEntry } from '@dervanta/sdk';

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
  const query = useQuery((signal) => client.unverified.getTransaction(id, { signal }), [id]);
  // Without an index, a node can still prove the receipt of a recent transaction.
  const isIndexMissing = query.status === 'failed' && classifyFailure(query.error) !== 'unknown';
  return (
    <Page title="Transaction" subtitle={<HexValue hex={id} label="transaction ID" />}>
      {isIndexMissing && <Receipt id={id} />}
      <QueryView query={query}>
        {(entry) => (
          <>
            <Receipt id={id} expiry={entry.expiry} />
            <Request {...entry} />
          </>
        )}
      </QueryView>
    </Page>
  );
}

function Receipt({ id, expiry }: { id: Hex; expiry?: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getReceipt(id, { expiry, signal }), [id, expiry]);
  return (
    <Section title="Receipt" trust={query.status === 'ready' ? 'verified' : undefined}>
      <QueryView query={query}>
        {({ height, value: outcome }) => (
          <dl class="facts">
            <Fact label="Status">
              <OutcomeBadge outcome={outcome} />
            </Fact>
            <Fact label="Result">
              <OutcomeDetail outcome={outcome} />
            </Fact>
            <Fact label="Final in">
              <IndexLink kind="block" index={height} />
            </Fact>
          </dl>
        )}
      </QueryView>
    </Section>
  );
}

function Request({ operation, sender, expiry }: TransactionEntry) {
  return (
    <Section title="Request" trust="reported">
      <dl class="facts">
        <Fact label="Operation">
          <OperationSummary operation={operation} />
        </Fact>
        <Fact label="Sender">
          <IndexLink kind="address" index={sender} />
        </Fact>
        <Fact label="Valid until">height {formatNumber(expiry)}</Fact>
      </dl>
    </Section>
  );
}
