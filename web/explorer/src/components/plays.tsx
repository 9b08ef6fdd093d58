import {
  convertSettledPrize,
  type Hex,
  type PlayEntry,
  type PlayId,
  type TablePrize,
} from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { formatCount } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { CollectionBadge, useCollectionTerms, VerifiedItem } from './item.js';
import { Section } from './layout.js';
import { QueryView } from './query-view.js';
import { Badge } from './status.js';
import { IndexLink, Name } from './values.js';

export function TablePrizeLabel({ prize }: { prize: TablePrize }) {
  switch (prize.type) {
    case 'nothing':
      return <>No prize</>;
    case 'amount':
      return <>{formatAmount(prize.asset, prize.amount)}</>;
    case 'item':
      return <IndexLink kind="item" index={prize.id} />;
    case 'edition':
      return <EditionLabel collection={prize.collection} />;
  }
}

function EditionLabel({ collection }: { collection: number }) {
  const query = useCollectionTerms(collection);
  return (
    <span aria-busy={query.status === 'loading'}>
      A new item of{' '}
      <a href={`/collection/${collection}`}>
        {query.status === 'ready' ? (
          <q>
            <Name name={query.value.name} />
          </q>
        ) : (
          'a collection'
        )}
      </a>{' '}
      <CollectionBadge collection={collection} />
    </span>
  );
}

/** The proven results of a purchase. They follow from the beacon at first, and then name the new items. */
export function PlayResult({
  title,
  chainId,
  height,
  playIndex,
}: PlayId & { title: string; chainId: Hex }) {
  const { client, previousChains } = useExplorer();
  const isCurrentChain = chainId === client.chainId;
  async function readPlay(settled: boolean, signal: AbortSignal) {
    const purchase = { chainId, height, playIndex };
    if (isCurrentChain) return client.waitForPlay(purchase, { settled, signal });
    return (await previousChains.connectChain(chainId, signal)).getPlay(purchase, { signal });
  }
  const usePlay = (settled: boolean) =>
    useQuery((signal) => readPlay(settled, signal), [chainId, height, playIndex]);
  const [firstQuery, settledQuery] = [usePlay(false), usePlay(true)];
  const query = settledQuery.status === 'ready' ? settledQuery : firstQuery;
  return (
    <Section title={title} trust={query.status === 'ready' ? 'verified' : undefined}>
      <div class="stack" aria-live="polite">
        <QueryView query={query}>
          {({ results, table, recipient, isSettled }) => (
            <>
              <ol class="entries">
                {results.map(({ prize }) => (
                  <li>
                    <div class="stack narrow">
                      <strong>
                        <TablePrizeLabel prize={prize} />
                      </strong>
                      {prize.type === 'item' && <VerifiedItem id={prize.id} />}
                    </div>
                    {prize.type !== 'nothing' && <Badge tone="success">Won</Badge>}
                  </li>
                ))}
              </ol>
              <p class="muted small">
                This purchase from <IndexLink kind="table" index={table} /> was final before{' '}
                {isCurrentChain ? (
                  <IndexLink kind="beacon" index={height + 1} />
                ) : (
                  'a beacon of the previous chain'
                )}{' '}
                decided it. {isSettled ? 'The next block has paid' : 'The next block pays'} any
                prize to <IndexLink kind="address" index={recipient} />.
              </p>
            </>
          )}
        </QueryView>
      </div>
    </Section>
  );
}

export function renderPlayRow({ height, playIndex, table, recipient, results }: PlayEntry) {
  const prizes = results.flatMap(({ prize }) => (prize ? convertSettledPrize(prize) : []));
  return (
    <li key={`${height}/${playIndex}`}>
      <div>
        <p>
          {prizes.length > 0 ? 'Won' : 'No prize'}
          {prizes.map((prize, index) => (
            <>
              {index > 0 && ','} <TablePrizeLabel prize={prize} />
            </>
          ))}
        </p>
        <p class="muted small">
          {formatCount(results.length, 'play')} of <IndexLink kind="table" index={table} /> for{' '}
          <IndexLink kind="address" index={recipient} />
        </p>
      </div>
      <PlayLink height={height} playIndex={playIndex} />
    </li>
  );
}

/** A relaunch restarts the heights, so the link names its chain. */
function PlayLink({ height, playIndex }: PlayId) {
  const { chainId } = useExplorer().client;
  return (
    <a class="small nowrap" href={`/play/${height}/${playIndex}?chain=${chainId}`}>
      Verify
    </a>
  );
}
