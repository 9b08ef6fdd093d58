import {
  buildPlay,
  computeTableOdds,
  countUnsoldPlays,
  listProtectedOutcomes,
  MAX_PLAY_COUNT,
  type MinStock,
  type PlayId,
  type PrizeTable,
  type TableOutcome,
  type TableStock,
  type Verified,
  type WithId,
} from '@dervanta/sdk';
import type { ReadonlySignal } from '@preact/signals';
import { useEffect, useRef } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { countSuppliedPlays } from '../chain/table-supply.js';
import { useLatest } from '../chain/use-latest.js';
import { useQuery } from '../chain/use-query.js';
import { Field } from '../components/form.js';
import { readCount } from '../components/form-values.js';
import { VerifiedItem } from '../components/item.js';
import { Fact, Page, Section, Tabs } from '../components/layout.js';
import { PagedView } from '../components/paged-view.js';
import { PlayResult, renderPlayRow, TablePrizeLabel } from '../components/plays.js';
import { QueryView } from '../components/query-view.js';
import { Badge, Notice } from '../components/status.js';
import { IndexLink, Name } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatIdentifier, formatNumber, formatProbability } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import {
  ActionForm,
  ActionSection,
  RequestForm,
  type TransactionRequest,
} from '../wallet/action-form.js';

/** A table is `closing` for only one block, so that status has no tab. */
const STATUS_TABS = ['open', 'closed'] as const;

export function TablesPage() {
  const { client, player } = useExplorer();
  const { query } = useLocation();
  const status = STATUS_TABS.find((tab) => tab === query.status) ?? 'open';
  const tabs = STATUS_TABS.map((tab) => ({
    label: formatIdentifier(tab),
    href: `/tables?status=${tab}`,
    isCurrent: tab === status,
  }));
  return (
    <Page
      title="Boxes"
      subtitle="Each box or card is a play of a prize table. The first beacon after your payment decides it."
      actions={
        player && (
          <a class="button primary" href="/tables/new">
            Create a table
          </a>
        )
      }
    >
      <Section
        title="Prize tables"
        trust="reported"
        action={<Tabs label="Status" tabs={tabs} />}
        isPlain
      >
        <PagedView
          listKey={status}
          openList={(options) => client.unverified.listPrizeTables({ ...options, status })}
          renderEntry={(table) => <TableTile key={table.id} {...table} />}
          layout="tiles"
          emptyText={`No prize table is ${status}.`}
        />
      </Section>
    </Page>
  );
}

function TableTile(table: WithId<PrizeTable>) {
  const { client } = useExplorer();
  const { id, creator, terms, status } = table;
  const isSoldOut = status === 'open' && countUnsoldPlays(table) === 0;
  const supplyQuery = useQuery((signal) => countSuppliedPlays(client, table, signal), [id, status]);
  const lacksSupply = supplyQuery.status === 'ready' && supplyQuery.value === 0;
  return (
    <li>
      <a class="card tile" href={`/table/${id}`}>
        <div class="stack narrow">
          <p class="row spread small">
            <span class="muted">
              Table {formatNumber(id)} by account {formatNumber(creator)}
            </span>
            <Badge tone="neutral">
              {isSoldOut ? 'Sold out' : lacksSupply ? 'Not playable' : formatIdentifier(terms.kind)}
            </Badge>
          </p>
          <Name name={terms.name} />
          <p class="small">{formatAmount(terms.asset, terms.price)}</p>
        </div>
      </a>
    </li>
  );
}

export function PlayPage(id: PlayId) {
  const { client, previousChains } = useExplorer();
  const isRelaunched = Boolean(client.genesis.previousChains?.length);
  const linkChainId = useLocation().query.chain ?? (isRelaunched ? undefined : client.chainId);
  const chainId = [client.chainId, ...previousChains.chainIds].find((id) => id === linkChainId);
  return (
    <Page title="Play">
      {chainId === undefined ? (
        <Notice tone="warning" title="The link does not name this chain">
          <p>
            The play may belong to another network, or to the time before a relaunch. This site
            cannot prove it.
          </p>
        </Notice>
      ) : (
        <PlayResult title="Result" chainId={chainId} {...id} />
      )}
    </Page>
  );
}

export function TablePage({ index }: { index: number }) {
  const { client, player } = useExplorer();
  const query = useQuery(
    async (signal) => {
      const table = await client.getPlayableTable(index, { signal });
      return { ...table, suppliedCount: await countSuppliedPlays(client, table.value, signal) };
    },
    [index],
    'live',
  );
  const title = `Prize table ${formatNumber(index)}`;
  const header = query.status === 'ready' && {
    heading: <Name name={query.value.value.terms.name} />,
    subtitle: title,
  };
  return (
    <Page title={title} {...header}>
      <QueryView query={query}>
        {({ height, suppliedCount, value: table, value: { terms, creator, status } }) => (
          <div class="columns">
            <div class="stack wide">
              <Section title="Odds" trust="verified">
                {suppliedCount > 0 ? (
                  <TableOdds height={height} value={table} />
                ) : (
                  <p>None apply while the table cannot be played.</p>
                )}
              </Section>
              <Section title="Terms" trust="verified">
                <dl class="facts">
                  <Fact label="Price">{formatAmount(terms.asset, terms.price)}</Fact>
                  <Fact label="Plays sold">
                    {formatNumber(table.settledCount + table.pendingCount)}
                  </Fact>
                  <Fact label="Creator">
                    <IndexLink kind="address" index={creator} />
                  </Fact>
                </dl>
                {status === 'open' && creator === player?.account.value && (
                  <ActionForm
                    submitLabel="Close the table"
                    isPrimary={false}
                    renderDetails={() => (
                      <p class="small">
                        {terms.kind === 'series'
                          ? 'The next block returns every remaining prize to you, and frees the new items that it has reserved.'
                          : 'The table holds no prizes, so nothing returns to you.'}{' '}
                        It cannot open again.
                      </p>
                    )}
                    createOperation={() => ({ type: 'close_table', table: index })}
                  />
                )}
              </Section>
            </div>
            <div class="stack wide">
              <PlayForm
                index={index}
                suppliedCount={suppliedCount}
                table={{ height, value: table }}
              />
              <LatestResult table={index} />
              <Section title="Recent plays" trust="reported">
                <PagedView
                  listKey={String(index)}
                  openList={(options) => client.unverified.listTablePlays(index, options)}
                  renderEntry={renderPlayRow}
                  layout="entries"
                  emptyText="Nobody has played yet."
                />
              </Section>
            </div>
          </div>
        )}
      </QueryView>
    </Page>
  );
}

/** The odds of one play. A table that does not exist yet has no `height`. */
export function TableOdds({ height, value: table }: { height?: number; value: TableStock }) {
  const isSeries = table.terms.kind === 'series';
  return (
    <>
      <ul class="entries">
        {computeTableOdds(table).map(({ prize, count, totalCount }) => (
          <li>
            <div class="stack narrow">
              <p>
                <TablePrizeLabel prize={prize} />
              </p>
              {prize.type === 'item' && <VerifiedItem id={prize.id} />}
            </div>
            <div class="statement-amount">
              <strong>{formatProbability(count && count / totalCount)}</strong>
              <p class="muted small">
                {formatNumber(count)} of {formatNumber(totalCount)}
                {isSeries && ' left'}
              </p>
            </div>
          </li>
        ))}
      </ul>
      <p class="muted small">
        {height !== undefined && (
          <>
            As of <IndexLink kind="block" index={height} />.{' '}
          </>
        )}
        {isSeries
          ? 'Each play takes one of the remaining outcomes, so the odds change.'
          : 'These odds never change.'}
      </p>
    </>
  );
}

/** The newest odds, and the prizes that the purchase's signature protects. */
function PlayDetails({
  table,
  minStock,
  signedCounts,
}: {
  table: ReadonlySignal<Verified<PrizeTable>>;
  minStock: MinStock | null | undefined;
  /** The remaining counts from which `minStock` follows. */
  signedCounts: number[];
}) {
  const { terms, remainingCounts } = table.value.value;
  const protectedIndices = minStock ? listProtectedOutcomes(table.value.value, minStock) : [];
  const topOutcomes = terms.outcomes.filter(
    (_, index) => protectedIndices.includes(index) && signedCounts[index],
  );
  const tiedOutcomes = terms.outcomes.filter(
    (outcome, index) =>
      !protectedIndices.includes(index) &&
      outcome.weight === topOutcomes[0]?.weight &&
      outcome.prize.type !== 'nothing' &&
      remainingCounts[index],
  );
  const renderPrizes = (outcomes: TableOutcome[]) =>
    outcomes.map(({ prize }, index) => (
      <>
        {index > 0 && ','} <TablePrizeLabel prize={prize} />
      </>
    ));
  const isTied = topOutcomes.length > 1;
  return (
    <>
      <TableOdds {...table.value} />
      {topOutcomes.length > 0 && (
        <p class="small">
          {isTied ? 'Top prizes:' : 'Top prize:'}
          {renderPrizes(topOutcomes)}. If an earlier block has sold a play that wins{' '}
          {isTied ? 'any of them' : 'it'}, you pay only the fee. You pay in full if any other prize
          is gone before your purchase
          {tiedOutcomes.length > 0 && ', even one that is as rare:'}
          {renderPrizes(tiedOutcomes)}.
        </p>
      )}
    </>
  );
}

interface PlayFormProps {
  index: number;
  table: Verified<PrizeTable>;
  suppliedCount: number;
}

function PlayForm({ index, table: verifiedTable, suppliedCount }: PlayFormProps) {
  const [table, latestTable] = [verifiedTable.value, useLatest(verifiedTable)];
  if (suppliedCount === 0)
    return (
      <Notice tone="neutral" title="The table cannot be played">
        <p>
          One of its prizes exceeds the supply that is neither minted nor reserved by another table.
        </p>
      </Notice>
    );
  const maxCount = Math.min(countUnsoldPlays(table), suppliedCount, MAX_PLAY_COUNT);
  if (maxCount === 0)
    return (
      <Notice
        tone="neutral"
        title={`The table is ${table.status === 'open' ? 'sold out' : 'closed'}`}
      />
    );

  function createRequest(values: FormData, signer: number): TransactionRequest {
    const count = readCount(values, 'Number of plays', 1, maxCount);
    const operation = buildPlay(index, table, signer, count);
    return {
      createSteps: () => [{ signer, operation }],
      renderDetails: () => (
        <PlayDetails
          table={latestTable}
          minStock={operation.minStock}
          signedCounts={table.remainingCounts}
        />
      ),
    };
  }
  return (
    <ActionSection title="Play">
      <RequestForm submitLabel="Play" createRequest={createRequest}>
        <Field
          label="Number of plays"
          hint={`${formatAmount(table.terms.asset, table.terms.price)} each`}
          defaultValue="1"
          isNumeric
        />
      </RequestForm>
    </ActionSection>
  );
}

/** The result of this browser's last purchase from `table`. */
function LatestResult({ table }: { table: number }) {
  const { client, player } = useExplorer();
  const { outcome } =
    player?.outbox.submissions.value.findLast(
      ({
        transaction: {
          body: { sender, operation },
        },
      }) =>
        sender === player.account.value && operation.type === 'play' && operation.table === table,
    ) ?? {};
  const purchase =
    outcome?.status === 'applied' && outcome.created.type === 'plays'
      ? { height: outcome.height, playIndex: outcome.created.playIndex }
      : undefined;
  const element = useRef<HTMLDivElement>(null);
  const initialHeight = useRef(purchase?.height);
  // The closed confirmation leaves the viewport below a new result.
  useEffect(() => {
    if (purchase?.height !== initialHeight.current) element.current?.scrollIntoView();
  }, [purchase?.height]);
  if (!purchase) return null;
  return (
    <div ref={element}>
      <PlayResult title="Your last result" chainId={client.chainId} {...purchase} />
    </div>
  );
}
