import type { Block } from '@dervanta/sdk';

import { classifyFailure } from '../chain/failure.js';
import { useHeightQuery, useQuery } from '../chain/use-query.js';
import { Fact, HeightLinks, Page, Section } from '../components/layout.js';
import { TransactionRow } from '../components/operation.js';
import { PagedView } from '../components/paged-view.js';
import { FailureNotice, QueryView } from '../components/query-view.js';
import { EmptyState } from '../components/status.js';
import { HexValue, IndexLink, RelativeTime, SignerLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatCount, formatNumber, formatTimestamp } from '../text/format.js';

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
          <BlockHeader height={height} block={block} />
          <BlockBeacon height={height} />
          <Section title="Transactions" trust="reported">
            {block.transactionCount > 0 && block.feeRecipient !== null && (
              <p class="muted">
                {formatCount(block.transactionCount, 'transaction')}. The proposer’s reward went to{' '}
                <IndexLink kind="address" index={block.feeRecipient} />, and any fees above it were
                burned.
              </p>
            )}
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

/** Shows the node's `block` as reported, until the browser has verified its header. */
function BlockHeader({ height, block }: { height: number; block: Block }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getHeader(height, { signal }), [height]);
  if (query.status === 'failed' && classifyFailure(query.error) === 'false_answer') {
    return <FailureNotice error={query.error} onRetry={query.retryQuery} />;
  }
  const verifiedHeader = query.status === 'ready' ? query.value : undefined;
  const { blockId, parentId, timestampMs } = verifiedHeader ?? block;
  const proposer = (verifiedHeader ?? block.header)?.proposer;
  return (
    <Section title="Header" trust={verifiedHeader ? 'verified' : 'reported'}>
      <dl class="facts">
        <Fact label="Time">
          {formatTimestamp(timestampMs)}{' '}
          <span class="muted nowrap">
            (<RelativeTime timestampMs={timestampMs} />)
          </span>
        </Fact>
        {proposer !== undefined && (
          <Fact label="Proposer">
            <IndexLink kind="validator" index={proposer} />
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
      action={
        <a href={`/beacon/${height}`} aria-label="Details of the beacon">
          Details
        </a>
      }
    >
      <QueryView query={query}>
        {(beacon) => (
          <dl class="facts">
            <Fact label="Randomness">
              <HexValue hex={beacon.randomness} label="randomness" />
            </Fact>
            <Fact label="Signed by">
              <SignerLink beacon={beacon} />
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
