import type { Client, Hex } from '@dervanta/sdk';

import { formatNumber } from '../text/format.js';
import type { IndexKind, SearchQuery } from '../text/parse.js';
import { classifyFailure } from './failure.js';

/** Nodes have no index of block IDs, so a search reads this many of the newest blocks. */
export const SEARCHED_BLOCK_COUNT = 100;
const CONCURRENT_REQUEST_COUNT = 5;
/** Several accounts may have the same key. */
const MAX_ACCOUNT_COUNT = 50;
const MAX_RECORD_INDEX = 2 ** 32 - 1;

const LABEL_BY_KIND: Record<IndexKind, string> = {
  block: 'Block',
  beacon: 'Beacon',
  address: 'Account',
  item: 'Item',
  draw: 'Draw',
  group: 'Group',
};

/** A page that matches a search. */
export interface Match {
  href: string;
  label: string;
}

/** Returns the pages that match `query`. Each page verifies its own content. */
export async function findMatches(
  client: Client,
  query: SearchQuery,
  signal: AbortSignal,
): Promise<Match[]> {
  if ('hash' in query) return findHashMatches(client, query.hash, signal);
  if (query.kind !== undefined) return [createMatch(query.kind, query.index)];
  return findIndexMatches(client, query.index, signal);
}

function createMatch(kind: IndexKind, index: number): Match {
  return { href: `/${kind}/${index}`, label: `${LABEL_BY_KIND[kind]} ${formatNumber(index)}` };
}

async function findIndexMatches(client: Client, index: number, signal: AbortSignal) {
  const cursor = String(Math.min(index, MAX_RECORD_INDEX));
  const [{ height, value: state }, groups] = await Promise.all([
    client.getState({ signal }),
    client.unverified.listGroups({ limit: 1, signal }).getPage(cursor),
  ]);
  const { accountCount, itemCount, drawCount } = state.summary.ledger;
  const candidates: [IndexKind, boolean][] = [
    ['draw', index < drawCount],
    ['item', index < itemCount],
    ['address', index < accountCount],
    ['block', index <= height],
    ['beacon', index >= 1 && index <= height],
    ['group', groups.entries[0]?.groupId === index],
  ];
  return candidates.filter(([, exists]) => exists).map(([kind]) => createMatch(kind, index));
}

/** Returns the result of the first lookup that has a match, and cancels the others. */
async function findHashMatches(client: Client, hash: Hex, parentSignal: AbortSignal) {
  const controller = new AbortController();
  const signal = AbortSignal.any([parentSignal, controller.signal]);
  let matches: Match[] = [];
  const results = await Promise.allSettled(
    [findTransaction, findAccounts, findRecentBlock].map(async (find) => {
      const found = await find(client, hash, signal);
      if (found.length === 0 || signal.aborted) return;
      matches = found;
      controller.abort();
    }),
  );
  if (matches.length > 0) return matches;
  // A lookup that no node answered does not show that nothing matches.
  for (const result of results) {
    if (result.status === 'rejected' && classifyFailure(result.reason) === 'unavailable')
      throw result.reason;
  }
  return [];
}

async function findTransaction(client: Client, id: Hex, signal: AbortSignal): Promise<Match[]> {
  await client.getTransactionBody(id, { signal }).catch(async (error: unknown) => {
    if (classifyFailure(error) === 'unknown') throw error;
    await client.getReceipt(id, { signal });
  });
  return [{ href: `/tx/${id}`, label: 'Transaction' }];
}

async function findAccounts(client: Client, publicKey: Hex, signal: AbortSignal) {
  const list = client.unverified.listAccountsByKey(publicKey, { limit: MAX_ACCOUNT_COUNT, signal });
  return (await list.getPage()).entries.map(({ id }) => createMatch('address', id));
}

async function findRecentBlock(client: Client, blockId: Hex, signal: AbortSignal) {
  const { height } = await client.getState({ signal });
  // A block also names its parent, so every second height suffices.
  const heights = Array.from(
    { length: SEARCHED_BLOCK_COUNT / 2 },
    (_, index) => height - 2 * index,
  ).filter((candidate) => candidate >= 0);
  while (heights.length > 0) {
    const batch = heights.splice(0, CONCURRENT_REQUEST_COUNT);
    const blocks = await Promise.all(
      batch.map((candidate) => client.unverified.getBlock(candidate, { signal })),
    );
    for (const block of blocks) {
      if (block.blockId === blockId) return [createMatch('block', block.height)];
      if (block.height > 0 && block.parentId === blockId)
        return [createMatch('block', block.height - 1)];
    }
  }
  return [];
}
