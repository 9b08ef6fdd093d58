import type { AccountEffect } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { VerifiedItem } from '../components/item.js';
import { Fact } from '../components/layout.js';
import { formatCoins } from '../text/format.js';

/** What all steps of a request together change for the visitor, without the fee. */
export function NetResult({ effect }: { effect: AccountEffect }) {
  const { coins, royalty, givenItems, receivedItems, listings, unlistedItems } = effect;
  return (
    <dl class="facts" aria-label="Net result">
      <Fact label="You give">
        <Holdings coins={-coins} items={givenItems} />
      </Fact>
      <Fact label="You receive">
        <Holdings coins={coins} items={receivedItems}>
          {royalty > 0n && (
            <p class="small">after a royalty of {formatCoins(royalty)} on your sales</p>
          )}
        </Holdings>
      </Fact>
      {listings.map(({ item, price, proceeds }) => (
        <Fact key={item} label="You list">
          <Holdings coins={0n} items={[item]}>
            <p class="small">
              Anybody can then buy it for {formatCoins(price)}, which pays you{' '}
              {formatCoins(proceeds)}.
            </p>
          </Holdings>
        </Fact>
      ))}
      {unlistedItems.length > 0 && (
        <Fact label="You unlist">
          <Holdings coins={0n} items={unlistedItems} />
        </Fact>
      )}
    </dl>
  );
}

/** Shows `coins` only if they are positive. */
function Holdings({
  coins,
  items,
  children,
}: {
  coins: bigint;
  items: number[];
  children?: ComponentChildren;
}) {
  return (
    <div class="stack narrow">
      {coins > 0n && <strong>{formatCoins(coins)}</strong>}
      {items.map((id) => (
        <VerifiedItem key={id} id={id} />
      ))}
      {coins <= 0n && items.length === 0 && <strong>Nothing</strong>}
      {children}
    </div>
  );
}
