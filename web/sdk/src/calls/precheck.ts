/** The check of a transaction against the verified state, before it can cost a fee. */

import type { LedgerSummary } from '../schema/chain.js';
import type { Operation } from '../schema/operation.js';
import { CHANNEL_TABLE, KEY_HISTORY_TABLE, type Table, TABLES } from '../schema/proofs.js';
import { findExtension, type TransactionBody } from '../schema/transaction.js';
import type { CallOptions } from '../timing.js';
import { type AccountEffect, computeEffect } from '../transaction/effects.js';
import { quoteBody } from '../transaction/fees.js';
import { type BodyDescription, describeBody } from '../transaction/group.js';
import { isReference, listIds } from '../transaction/references.js';
import {
  findLatePurchase,
  findRefusal,
  type KeyCheck,
  type PredictedRefusal,
} from '../transaction/refusals.js';
import { type Records, type SimulatedFailure, Simulation } from '../transaction/simulation.js';
import type { Reader } from './reader.js';

/** Why a transaction would fail, or why nodes would refuse it, in the state of `height`. */
export type PredictedFailure = (SimulatedFailure | PredictedRefusal) & { height: number };

export interface PrecheckScope {
  checkKey: KeyCheck;
  /** Whether the steps are applied too. */
  isSimulated: boolean;
}

/** They compete for tickets or items, or are the bulk of all traffic, and a failure costs the least fee. */
const PLAIN_OPERATIONS: Operation['type'][] = [
  'transfer',
  'transfer_item',
  'list_item',
  'cancel_listing',
  'buy_item',
  'buy_tickets',
];

/** Returns whether the steps of `body` are worth simulating: it is not plain, or names an ID beyond `ledger`. */
export function needsSimulation(body: TransactionBody, ledger: LedgerSummary): boolean {
  const { operation } = body;
  const isPlain =
    PLAIN_OPERATIONS.includes(operation.type) &&
    !('total' in operation) &&
    !findExtension(body, 'group');
  return (
    !isPlain ||
    listIds(operation).some(
      ({ id, kind }) => !isReference(id) && id >= TABLES[kind].getCount(ledger),
    )
  );
}

/** Reads the records that `body` names, and checks what a node checks before it accepts a transaction. */
export async function predictFailure(
  reader: Reader,
  body: TransactionBody,
  { checkKey, isSimulated }: PrecheckScope,
  options: CallOptions,
): Promise<PredictedFailure | undefined> {
  const description = describeBody(body);
  const purchases = description.steps.filter(({ operation }) => operation.type === 'buy_tickets');
  const simulatedPart = isSimulated
    ? description
    : { ...description, steps: [], preconditions: [] };
  const records = await fetchRecords(
    reader,
    isSimulated ? description : { ...simulatedPart, steps: purchases },
    options,
  );
  const context = await reader.getRecentContext(options);
  const { view, roundIntervalMs } = reader;
  const simulation = new Simulation(simulatedPart, structuredClone(records), context);
  // A local clock that is ahead must not end the sales early.
  const timeMs = Math.min(view.nowMs, context.timestampMs + roundIntervalMs);
  const failure =
    findRefusal(body, records, context, checkKey) ??
    simulation.findFailure(quoteBody(body, context, records.draw).fee) ??
    findLatePurchase(description, records, timeMs, view.keys.genesis.parameters);
  return failure && { ...failure, height: view.highestHeight };
}

/** Reads the records that `body` names, and returns what its steps change for `account`. */
export async function predictEffect(
  reader: Reader,
  body: TransactionBody,
  account: number,
  options: CallOptions,
): Promise<AccountEffect | undefined> {
  const description = describeBody(body);
  const signers = [...description.signers, { type: 'account', id: account } as const];
  const records = await fetchRecords(reader, { ...description, signers }, options);
  return computeEffect(description, records, await reader.getRecentContext(options), account);
}

/** Reads the existing draws of which `body` buys tickets. */
export async function fetchPurchasedDraws(
  reader: Reader,
  body: TransactionBody,
  options: CallOptions,
): Promise<Records['draw']> {
  const steps = describeBody(body).steps.filter(
    ({ operation }) => operation.type === 'buy_tickets',
  );
  return (await fetchRecords(reader, { signers: [], steps, preconditions: [] }, options)).draw;
}

/** Returns the existing records that a simulation of the signers, steps and preconditions reads. */
async function fetchRecords(
  reader: Reader,
  { signers, steps, preconditions }: Pick<BodyDescription, 'signers' | 'steps' | 'preconditions'>,
  options: CallOptions,
): Promise<Records> {
  const accounts = signers.flatMap((signer) => (signer.type === 'account' ? signer.id : []));
  const ids: Record<keyof Records, number[]> = {
    account: accounts,
    item: [],
    draw: [],
    collection: [],
    channels: [],
    keyHistory: [],
  };
  for (const { signer, operation } of steps) {
    for (const { kind, id } of listIds(operation)) if (!isReference(id)) ids[kind].push(id);
    if (operation.type === 'change_key' && signer.type === 'account')
      ids.keyHistory.push(signer.id);
  }
  for (const precondition of preconditions) {
    if (precondition.type === 'item') ids.item.push(precondition.item);
    else {
      ids.account.push(precondition.account);
      ids[precondition.type === 'channel' ? 'channels' : 'keyHistory'].push(precondition.account);
    }
  }
  async function fetchTable<R>(
    table: Table<R>,
    tableIds: number[],
    records = new Map<number, R>(),
  ) {
    const missingIds = [...new Set(tableIds)].filter((id) => !records.has(id));
    await Promise.all(
      missingIds.map(async (id) => {
        const { record } = await reader.findRecord(table, id, options);
        if (record) records.set(id, structuredClone(record));
      }),
    );
    return records;
  }
  const [account, item, draw, collection, channels, keyHistory] = await Promise.all([
    fetchTable(TABLES.account, ids.account),
    fetchTable(TABLES.item, ids.item),
    fetchTable(TABLES.draw, ids.draw),
    fetchTable(TABLES.collection, ids.collection),
    fetchTable(CHANNEL_TABLE, ids.channels),
    fetchTable(KEY_HISTORY_TABLE, ids.keyHistory),
  ]);
  const itemCollections = [...item.values()].flatMap(({ edition }) => edition?.collection ?? []);
  await fetchTable(TABLES.collection, itemCollections, collection);
  return { account, item, draw, collection, channels, keyHistory };
}
