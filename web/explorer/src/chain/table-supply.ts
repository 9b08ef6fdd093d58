/** The supply from which a table with fixed odds mints its prizes. */

import type { Client, PrizeTable, TableTerms } from '@dervanta/sdk';

/** Returns the units that `asset` can still mint, or `undefined` if it has no maximum. */
async function getRemainingUnits(
  client: Client,
  asset: number,
  signal: AbortSignal | undefined,
): Promise<bigint | undefined> {
  const { supply, terms } = (await client.getAsset(asset, { signal })).value;
  return terms.supplyCap ? terms.supplyCap - supply : undefined;
}

/** Returns how often the supply covers the prize of each outcome. A series holds all of its prizes. */
export function listSuppliedCounts(
  client: Client,
  { kind, outcomes }: TableTerms,
  signal?: AbortSignal,
): Promise<number[]> {
  // Many outcomes can share an asset or a collection.
  const supplyBySource = new Map<string, Promise<bigint | undefined>>();
  async function divideSupply(
    source: string,
    unitCount: bigint,
    readSupply: () => Promise<bigint | undefined>,
  ): Promise<number> {
    if (!supplyBySource.has(source)) supplyBySource.set(source, readSupply());
    const supply = await supplyBySource.get(source);
    return supply === undefined ? Infinity : Number(supply / unitCount);
  }
  return Promise.all(
    outcomes.map(async ({ prize }) => {
      if (kind === 'fixed_odds' && prize.type === 'edition')
        return divideSupply(`collection ${prize.collection}`, 1n, async () =>
          BigInt((await client.getMintableCount(prize.collection, { signal })).value),
        );
      if (kind === 'fixed_odds' && prize.type === 'amount' && prize.amount > 0n)
        return divideSupply(`asset ${prize.asset}`, prize.amount, () =>
          getRemainingUnits(client, prize.asset, signal),
        );
      return Infinity;
    }),
  );
}

/** Returns the number of plays of an open table whose largest prizes the supply allows. */
export async function countSuppliedPlays(
  client: Client,
  { terms, status }: PrizeTable,
  signal: AbortSignal,
): Promise<number> {
  return status === 'open'
    ? Math.min(...(await listSuppliedCounts(client, terms, signal)))
    : Infinity;
}
