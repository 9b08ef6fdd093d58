import type { Client, Hex } from '@dervanta/sdk';

import { formatCoins, formatNumber } from '../text/format.js';
import type { IndexKind, SearchQuery } from '../text/parse.js';
import { classifyFailure, type FailureKind } from './failure.js';

/** Nodes have no index of block IDs, so a search reads this many of the newest blocks. */
export const SEARCHED_BLOCK_COUNT = 100;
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

/** A lookup that could not show that nothing matches. */
export interface Gap {
  subject: string;
  cause: FailureKind;
}

/** Nothing matches only if both lists are empty. */
export interface SearchResult {
  matches: Match[];
  gaps: Gap[];
}

/** Returns the pages that match `query`. Each page verifies its own content. */
export async function findMatches(
  client: Client,
  query: SearchQuery,
  signal: AbortSignal,
): Promise<SearchResult> {
  if ('hash' in query) return findHashMatches(client, query.hash, signal);
  const { kind, index } = query;
  const matches = kind ? [createMatch(kind, index)] : await findIndexMatches(client, index, signal);
  return { matches, gaps: [] };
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
  const lookups = [
    ['Transactions', findTransaction],
    ['Public keys', findAccounts],
    ['Recent blocks', findRecentBlock],
  ] as const;
  let matches: Match[] = [];
  const gaps = await Promise.all(
    lookups.map(async ([subject, find]): Promise<Gap[]> => {
      try {
        const found = await find(client, hash, signal);
        if (found.length > 0 && !signal.aborted) {
          matches = found;
          controller.abort();
        }
        return [];
      } catch (error) {
        const cause = classifyFailure(error);
        return cause === 'unknown' ? [] : [{ subject, cause }];
      }
    }),
  );
  return { matches, gaps: matches.length > 0 ? [] : gaps.flat() };
}

async function findTransaction(client: Client, id: Hex, signal: AbortSignal): Promise<Match[]> {
  await client.getTransactionBody(id, { signal }).catch(async (error: unknown) => {
    // Nodes without an index hold recent receipts. Their denial says nothing about older ones.
    const hasReceipt = await client.getReceipt(id, { signal }).then(Boolean, () => false);
    if (!hasReceipt && classifyFailure(error) !== 'not_final') throw error;
  });
  return [{ href: `/tx/${id}`, label: 'Transaction' }];
}

/** Anybody can create an account with another's key, so the balance tells them apart. */
async function findAccounts(client: Client, publicKey: Hex, signal: AbortSignal) {
  return (await client.findAccounts(publicKey, { signal })).map(({ id, balance }) => {
    const { href, label } = createMatch('address', id);
    return { href, label: `${label}, with ${formatCoins(balance)}` };
  });
}

async function findRecentBlock(client: Client, blockId: Hex, signal: AbortSignal) {
  const height = await client.findRecentBlock(blockId, SEARCHED_BLOCK_COUNT, { signal });
  return height === undefined ? [] : [createMatch('block', height)];
}
