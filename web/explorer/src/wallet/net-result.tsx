import {
  type AccountEffect,
  COIN,
  type Item,
  type Mint,
  type Reference,
  type Step,
  type WithId,
} from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { CollectionBadge, ItemIdentity, useCollectionTerms } from '../components/item.js';
import { Fact } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Name, RecordLink, SignerLabel } from '../components/values.js';
import type { Explorer } from '../context.js';
import { formatCoins, formatCount } from '../text/format.js';
import { describeDeductions, formatAmount } from '../text/market.js';

/** Returns whether `effect` changes nothing. */
export function isEmptyEffect({ coins, royalty, ...changes }: AccountEffect): boolean {
  const isEmptyList = (value: unknown) => Array.isArray(value) && value.length === 0;
  return coins === 0n && royalty === 0n && Object.values(changes).every(isEmptyList);
}

/** Returns the existing items that `effect` names, once the names of their collections are known too. */
export function readEffectItems(
  { client, collections }: Explorer,
  effect: AccountEffect,
  signal: AbortSignal,
): Promise<WithId<Item>[]> {
  const { givenItems, receivedItems, unlistedItems, listings } = effect;
  const ids = [
    ...givenItems,
    ...receivedItems,
    ...unlistedItems,
    ...listings.map(({ item }) => item),
  ];
  async function readItem(id: number) {
    const { value } = await client.getItem(id, { signal });
    if (value.edition) await collections.getTerms(value.edition.collection);
    return { ...value, id };
  }
  return Promise.all(ids.filter((id) => typeof id === 'number').map(readItem));
}

interface NetResultProps {
  effect: AccountEffect;
  /** The result of {@link readEffectItems}. */
  items: WithId<Item>[];
  steps: Step[];
}

/** What all `steps` of a request together change for the visitor, without the fee. */
export function NetResult({ effect, items, steps }: NetResultProps) {
  const { coins, deductions, listings, unlistedItems } = effect;
  const renderItem = (item: number | Reference | Mint) =>
    typeof item === 'number' ? (
      items
        .filter(({ id }) => id === item)
        .slice(0, 1)
        .map((record) => <ItemIdentity key={item} item={record} />)
    ) : (
      <NewItems count={1} {...item} steps={steps} />
    );
  const tickets = effect.tickets.map(({ draw, ticketCount }) => (
    <p>
      <strong>{formatCount(ticketCount, 'ticket')}</strong> in{' '}
      <RecordLink kind="draw" index={draw} />
    </p>
  ));
  const plays = effect.plays.map(({ table, count }) => (
    <p>
      <strong>{formatCount(count, 'play')}</strong> of <RecordLink kind="table" index={table} />
    </p>
  ));
  const renderUnits = (sign: bigint) =>
    effect.assets
      .filter(({ amount }) => sign * amount > 0n)
      .map(({ asset, amount }) => <strong>{formatAmount(asset, sign * amount)}</strong>);
  return (
    <dl class="facts" aria-label="Net result">
      <Fact label="You give">
        <Holdings
          coins={-coins}
          entries={[
            ...renderUnits(-1n),
            ...[...effect.givenItems, ...effect.givenMints].map(renderItem),
          ]}
        />
      </Fact>
      <Fact label="You receive">
        <Holdings
          coins={coins}
          entries={[
            ...[...effect.receivedItems, ...effect.receivedMints].map(renderItem),
            ...renderUnits(1n),
            ...tickets,
            ...plays,
          ]}
        >
          {deductions.map((shares) => (
            <p class="small">after {describeDeductions(shares.asset, shares)} on your sales</p>
          ))}
          {effect.publicSales.length > 0 && (
            <p class="small">
              from your public listing. If another buyer is first, that one pays you instead.
            </p>
          )}
        </Holdings>
      </Fact>
      {listings.map(({ item, asset = COIN, price, proceeds }) => (
        <Fact label="You list">
          <Holdings entries={[renderItem(item)]}>
            <p class="small">
              Anybody can then buy it for {formatAmount(asset, price)}, which pays you{' '}
              {formatAmount(asset, proceeds)}.
            </p>
          </Holdings>
        </Fact>
      ))}
      {unlistedItems.length > 0 && (
        <Fact label="You unlist">
          <Holdings entries={unlistedItems.map(renderItem)} />
        </Fact>
      )}
    </dl>
  );
}

/** Shows `coins` only if they are positive. */
function Holdings({
  coins = 0n,
  entries,
  children,
}: {
  coins?: bigint;
  entries: ComponentChildren[];
  children?: ComponentChildren;
}) {
  return (
    <div class="stack narrow">
      {coins > 0n && <strong>{formatCoins(coins)}</strong>}
      {entries}
      {coins <= 0n && entries.length === 0 && <strong>Nothing</strong>}
      {children}
    </div>
  );
}

/** The items that a step mints. They have no IDs yet, so their collection and issuer identify them. */
function NewItems({ createdBy, count, steps }: Mint & { steps: Step[] }) {
  const step = steps[createdBy];
  if (!step) return null;
  const { signer, operation } = step;
  const collection = operation.type === 'mint_editions' ? operation.collection : undefined;
  return (
    <div>
      <p>
        <strong>{formatCount(count, 'new item')}</strong> by <SignerLabel signer={signer} />
      </p>
      {operation.type === 'mint_item' && <Name name={operation.name} />}
      {typeof collection === 'number' && <CollectionName collection={collection} />}{' '}
      {typeof collection === 'object' ? (
        <>
          of <RecordLink kind="collection" index={collection} />
        </>
      ) : (
        <CollectionBadge collection={collection} />
      )}
    </div>
  );
}

function CollectionName({ collection }: { collection: number }) {
  return (
    <QueryView query={useCollectionTerms(collection)}>
      {({ name }) => <Name name={name} />}
    </QueryView>
  );
}
