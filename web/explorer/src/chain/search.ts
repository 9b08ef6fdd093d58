import { type Client, type Hex, parseAddress } from '@dervanta/sdk';
import { signal as createSignal } from '@preact/signals';

import { formatCoins, formatNumber } from '../text/format.js';
import type { IndexKind, SearchQuery } from '../text/parse.js';
import { classifyFailure, type FailureKind } from './failure.js';

/** Nodes have no index of block IDs, so a search reads this many of the newest blocks. */
export const SEARCHED_BLOCK_COUNT = 100;
const MAX_RECORD_INDEX = 2 ** 32 - 1;
/** Nodes have no index of group keys either, so a search reads at most this many groups. */
const SEARCHED_GROUP_COUNT = 10_000;

/** Counts the submitted searches, so that repeating one reads the chain again. */
export const searchCount = createSignal(0);

const LABEL_BY_KIND: Record<IndexKind, string> = {
  block: 'Block',
  beacon: 'Beacon',
  address: 'Account',
  item: 'Item',
  draw: 'Draw',
  collection: 'Collection',
  asset: 'Asset',
  table: 'Prize table',
  offer: 'Offer',
  group: 'Group',
  validator: 'Validator',
};

/** A page that matches a search. */
export interface Match {
  href: string;
  label: string;
}

/** A lookup that could not show that nothing matches. */
export interface Gap {
  subject: string;
  cause: FailureKind | 'too_many';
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
  if ('groupKey' in query) return findGroupMatches(client, query.groupKey, signal);
  if ('path' in query) return { matches: [{ href: query.path, label: 'Page' }], gaps: [] };
  if ('address' in query) {
    return {
      matches: [createMatch('address', parseAddress(client.chainId, query.address))],
      gaps: [],
    };
  }
  const { kind, index } = query;
  const matches = kind ? [createMatch(kind, index)] : await findIndexMatches(client, index, signal);
  return { matches, gaps: [] };
}

function createMatch(kind: IndexKind, index: number): Match {
  return { href: `/${kind}/${index}`, label: `${LABEL_BY_KIND[kind]} ${formatNumber(index)}` };
}

function checkExistence(read: Promise<unknown>): Promise<boolean> {
  return read.then(
    () => true,
    (error: unknown) => {
      if (classifyFailure(error) !== 'absent') throw error;
      return false;
    },
  );
}

async function findIndexMatches(client: Client, index: number, signal: AbortSignal) {
  const cursor = String(Math.min(index, MAX_RECORD_INDEX));
  const [{ height, value: state }, groups, hasValidator, hasAsset, hasTable, hasOffer] =
    await Promise.all([
      client.getState({ signal }),
      client.unverified.listGroups({ limit: 1, signal }).getPage(cursor),
      client.unverified
        .listValidators({ limit: 1, signal })
        .getPage(cursor)
        .then(({ entries }) => entries[0]?.validator === index),
      index > 0 && index <= MAX_RECORD_INDEX && checkExistence(client.getAsset(index, { signal })),
      checkExistence(client.getPrizeTable(index, { signal })),
      checkExistence(client.getOffer(index, { signal })),
    ]);
  const { accountCount, itemCount, drawCount, collections } = state.summary.ledger;
  const candidates: [IndexKind, boolean][] = [
    ['draw', index < drawCount],
    ['item', index < itemCount],
    ['collection', index < collections.leafCount],
    ['asset', hasAsset],
    ['table', hasTable],
    ['offer', hasOffer],
    ['address', index < accountCount],
    ['block', index <= height],
    ['beacon', index >= 1 && index <= height],
    ['group', groups.entries[0]?.groupId === index],
    ['validator', hasValidator],
  ];
  return candidates.filter(([, exists]) => exists).map(([kind]) => createMatch(kind, index));
}

async function findGroupMatches(
  client: Client,
  key: Hex,
  signal: AbortSignal,
): Promise<SearchResult> {
  const activeGroup = (await client.getGroupKeys({ signal })).value.find(
    ({ publicKey }) => publicKey === key,
  );
  if (activeGroup) return { matches: [createMatch('group', activeGroup.groupId)], gaps: [] };
  let groupCount = 0;
  for await (const { groupId, publicKey } of client.unverified.listGroups({ limit: 200, signal })) {
    if (publicKey === key) return { matches: [createMatch('group', groupId)], gaps: [] };
    if (++groupCount === SEARCHED_GROUP_COUNT) {
      return { matches: [], gaps: [{ subject: 'Inactive groups', cause: 'too_many' }] };
    }
  }
  return { matches: [], gaps: [] };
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
        // A node lists no account for an unknown key, so its denial there is a failure.
        return cause === 'unknown' && find === findTransaction ? [] : [{ subject, cause }];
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
