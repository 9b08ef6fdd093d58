/** Reads copies of the records that a transaction depends on. */

import { COIN, type HoldingKey } from '../schema/market.js';
import { defineHoldingTable, MARKET_TABLES, type MarketTable } from '../schema/market-proofs.js';
import { CHANNEL_TABLE, KEY_HISTORY_TABLE, type Table, TABLES } from '../schema/proofs.js';
import type { CallOptions } from '../timing.js';
import type { BodyDescription } from '../transaction/group.js';
import { isReference, listIds } from '../transaction/references.js';
import type { RecordByKind, Records } from '../transaction/simulated-state.js';
import { Simulation } from '../transaction/simulation.js';
import { discountExpiredGrants } from './grant-limit.js';
import { hasPendingPlays, mintPendingPrizes } from './pending-prizes.js';
import type { Reader } from './reader.js';
import { countReservedItems, fetchReservingTables } from './reservations.js';

type Kind = keyof RecordByKind;
type RecordId = { kind: Kind; id: number };
type NamedParts = Omit<BodyDescription, 'payer' | 'memo'>;

const TABLE_BY_KIND = {
  ...TABLES,
  ...MARKET_TABLES,
  channels: CHANNEL_TABLE,
  keyHistory: KEY_HISTORY_TABLE,
};
const GRANT_OPERATIONS = ['create_grant', 'revoke_grant', 'revoke_all_grants'];

/** Returns the existing records that `parts` name, and the collections and assets that those name. */
export async function fetchRecords(
  reader: Reader,
  parts: NamedParts,
  options: CallOptions,
): Promise<Records> {
  const maps = Object.fromEntries(Object.keys(TABLE_BY_KIND).map((kind) => [kind, new Map()]));
  const records = { ...maps, holdings: [], reservedCounts: new Map() } as unknown as Records;
  const requestedKeys = new Set([`asset ${COIN}`]);
  const hasMinStock = parts.steps.some(
    ({ operation }) => operation.type === 'play' && operation.minStock,
  );
  async function fetchRecord({ kind, id }: RecordId) {
    if (requestedKeys.has(`${kind} ${id}`)) return;
    requestedKeys.add(`${kind} ${id}`);
    const table = TABLE_BY_KIND[kind] as Table<unknown> | MarketTable<unknown>;
    const { record } = await (kind === 'table' && hasMinStock
      ? reader.findPlayableTable(id, options)
      : reader.findRecord(table, id, options, true));
    if (record) (records[kind] as Map<number, unknown>).set(id, structuredClone(record));
  }
  await Promise.all(listNamedIds(parts).map(fetchRecord));
  await Promise.all(listIndirectIds(records).map(fetchRecord));
  return records;
}

/** Performs {@link fetchRecords}, and adds the holdings and reservations that a simulation uses. */
export async function fetchSimulatedRecords(
  reader: Reader,
  description: BodyDescription,
  options: CallOptions,
): Promise<Records> {
  const records = await fetchRecords(reader, description, options);
  await discountExpiredGrants(reader, description.steps, records, options);
  const context = await reader.getRecentContext(options);
  const trial = new Simulation(description, structuredClone(records), context);
  trial.findFailure();
  const keys = trial.records.holdings.filter(({ account, asset }) => account >= 0 && asset >= 0);
  const fetchHolding = async ({ account, asset }: HoldingKey) => {
    const { record } = await reader.findRecord(defineHoldingTable(asset), account, options);
    return { account, asset, balance: record?.balance ?? null };
  };
  const fetchReservations = async (kind: 'asset' | 'collection', id: number) => {
    if (!records[kind].has(id)) return [];
    const tables = await fetchReservingTables(reader, { kind, id }, options);
    if (kind === 'collection') records.reservedCounts.set(id, countReservedItems(tables, id));
    return tables;
  };
  const assets = hasPendingPlays(context) ? [...trial.cappedSourceAssets] : [];
  const [holdings, ...tableLists] = await Promise.all([
    Promise.all(keys.map(fetchHolding)),
    ...[...trial.sourceCollections].map((id) => fetchReservations('collection', id)),
    ...assets.map((id) => fetchReservations('asset', id)),
  ]);
  records.holdings = holdings;
  const tables = new Map([...records.table, ...tableLists.flat()]);
  await mintPendingPrizes(reader, description, records, tables, options);
  return records;
}

function listNamedIds({ signers, steps, preconditions, scopedKey }: NamedParts): RecordId[] {
  const accounts = signers.flatMap((signer) => (signer.type === 'account' ? signer.id : []));
  const ids = accounts.map((id): RecordId => ({ kind: 'account', id }));
  for (const { signer, operation } of steps) {
    for (const { kind, id } of listIds(operation)) if (!isReference(id)) ids.push({ kind, id });
    if (operation.type === 'change_key' && signer.type === 'account')
      ids.push({ kind: 'keyHistory', id: signer.id });
    if (operation.type === 'revoke_grant') ids.push({ kind: 'grant', id: operation.grant });
    if (operation.type === 'create_grant')
      for (const id of operation.counterparties) ids.push({ kind: 'account', id });
    if (!GRANT_OPERATIONS.includes(operation.type)) continue;
    // A key acts for one of the accounts that are named so far.
    const candidates =
      signer.type === 'account' ? [signer] : ids.filter(({ kind }) => kind === 'account');
    for (const { id } of candidates) ids.push({ kind: 'grantStatus', id });
  }
  for (const precondition of preconditions) {
    if (precondition.type === 'item') ids.push({ kind: 'item', id: precondition.item });
    else {
      const id = precondition.account;
      ids.push(
        { kind: 'account', id },
        { kind: precondition.type === 'channel' ? 'channels' : 'keyHistory', id },
      );
    }
  }
  if (scopedKey)
    ids.push({ kind: 'grant', id: scopedKey.grant }, { kind: 'grantStatus', id: accounts[0] ?? 0 });
  return ids;
}

/** Returns the collections of the items in `records`, the sources from which its tables mint, and the assets of its prices. */
function listIndirectIds({ item, table, offer }: Records): RecordId[] {
  const ids: RecordId[] = [];
  for (const { edition, listing } of item.values()) {
    if (edition) ids.push({ kind: 'collection', id: edition.collection });
    if (listing) ids.push({ kind: 'asset', id: listing.asset });
  }
  for (const { terms } of offer.values()) ids.push({ kind: 'asset', id: terms.asset });
  for (const { terms } of table.values()) {
    ids.push({ kind: 'asset', id: terms.asset });
    if (terms.kind === 'fixed_odds')
      ids.push(...(listIds({ type: 'create_table', ...terms }) as RecordId[]));
  }
  return ids;
}
