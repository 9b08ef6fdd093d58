import type { Block } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { Fact, HeightLinks, Page, Section } from '../components/layout.js';
import { TransactionRow } from '../components/operation.js';
import { PagedView } from '../components/paged-view.js';
import { QueryView } from '../components/query-view.js';
import { EmptyState } from '../components/status.js';
import { HexValue, IndexLink, RelativeTime } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatNumber, formatTimestamp } from '../text/format.js';
import { useHeightQuery } from './beacon.js';

export function BlockPage({ index: height }: { index: number }) {
  return (
    <Page
      title={`Block ${formatNumber(height)}`}
      actions={<HeightLinks kind="block" height={height} firstHeight={0} />}
    >
      {height === 0 ? <Genesis /> : <BlockView height={height} />}
    </Page>
  );
}

function BlockView({ height }: { height: number }) {
  const { client } = useExplorer();
  const query = useHeightQuery(height, (signal) => client.unverified.getBlock(height, { signal }));
  return (
    <QueryView query={query}>
      {(block) => (
        <>
          <BlockFacts {...block} />
          <BlockBeacon height={height} />
          <Section title="Transactions" trust="reported">
            {block.transactionCount === 0 ? (
              <EmptyState>The block has no transactions.</EmptyState>
            ) : (
              <PagedView
                listKey={String(height)}
                openList={(options) => client.unverified.listBlockTransactions(height, options)}
                renderEntry={(entry) => <TransactionRow entry={entry} />}
                layout="entries"
                emptyText="No transaction of the block was executed."
                isStatic
              />
            )}
          </Section>
        </>
      )}
    </QueryView>
  );
}

function BlockFacts({
  blockId,
  parentId,
  timestampMs,
  transactionCount,
  feeRecipient,
  header,
}: Block) {
  return (
    <Section title="Header" trust="reported">
      <dl class="facts">
        <Fact label="Time">
          {formatTimestamp(timestampMs)}{' '}
          <span class="muted">
            (<RelativeTime timestampMs={timestampMs} />)
          </span>
        </Fact>
        <Fact label="Transactions">{formatNumber(transactionCount)}</Fact>
        {header && <Fact label="Proposer">validator {formatNumber(header.proposer)}</Fact>}
        {feeRecipient !== null && (
          <Fact label="Fees paid to">
            <IndexLink kind="address" index={feeRecipient} />
          </Fact>
        )}
        <Fact label="Block ID">
          <HexValue hex={blockId} label="block ID" />
        </Fact>
        <Fact label="Parent ID">
          <HexValue hex={parentId} label="parent ID" />
        </Fact>
      </dl>
    </Section>
  );
}

function BlockBeacon({ height }: { height: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getBeacon(height, { signal }), [height]);
  return (
    <Section
      title="Beacon"
      trust={query.status === 'ready' ? 'verified' : undefined}
      action={<a href={`/beacon/${height}`}>Beacon details</a>}
    >
      <QueryView query={query}>
        {({ randomness, groupId }) => (
          <dl class="facts">
            <Fact label="Randomness">
              <HexValue hex={randomness} label="randomness" />
            </Fact>
            <Fact label="Signed by">
              <IndexLink kind="group" index={groupId} />
            </Fact>
          </dl>
        )}
      </QueryView>
    </Section>
  );
}

function Genesis() {
  const { chainId, genesis } = useExplorer().client;
  const { parameters, state } = genesis;
  return (
    <Section title="Genesis" trust="verified">
      <dl class="facts">
        <Fact label="Chain ID">
          <HexValue hex={chainId} label="chain ID" />
        </Fact>
        <Fact label="Time">{formatTimestamp(genesis.timestampMs)}</Fact>
        <Fact label="Round interval">{formatNumber(parameters.roundIntervalMs)} ms</Fact>
        <Fact label="Transaction fee">{formatCoins(parameters.transactionFee)}</Fact>
        <Fact label="Groups">{formatNumber(genesis.groupKeys.length)}</Fact>
        <Fact label="Accounts">{formatNumber(state.ledger.accountCount)}</Fact>
        <Fact label="Items">{formatNumber(state.ledger.itemCount)}</Fact>
      </dl>
    </Section>
  );
}
