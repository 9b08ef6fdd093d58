/** The check of a transaction against the verified state, before it can cost a fee. */

import type { LedgerSummary } from '../schema/chain.js';
import type { Operation } from '../schema/operation.js';
import { type RecordKind, type Table, TABLES } from '../schema/proofs.js';
import { NODE_STATUS } from '../schema/api.js';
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
  const steps = description.steps.filter(
    ({ operation }) => isSimulated || operation.type === 'buy_tickets',
  );
  const records = await fetchRecords(reader, { ...description, steps }, options);
  const context = await reader.getRecentContext(options);
  const { view, roundIntervalMs } = reader;
  const simulate = (version: number) =>
    new Simulation(
      isSimulated ? description : { ...description, steps: [] },
      structuredClone(records),
      context.timestampMs,
    ).findFailure(quoteBody(body, context, records.draw).fee, version);
  // A local clock that is ahead must not end the sales early.
  const timeMs = Math.min(view.nowMs, context.timestampMs + roundIntervalMs);
  const failure =
    findRefusal(body, records, context, checkKey) ??
    (await simulateCurrentVersion(reader, simulate, options)) ??
    findLatePurchase(description, records, timeMs, view.keys.genesis.parameters);
  return failure && { ...failure, height: view.highestHeight };
}

/** No state proves the protocol version, so a node is asked for it if the result depends on it. */
async function simulateCurrentVersion(
  reader: Reader,
  simulate: (version: number) => SimulatedFailure | undefined,
  { signal }: CallOptions,
): Promise<SimulatedFailure | undefined> {
  const failure = simulate(3);
  if (failure?.code !== 'royalty_bypassed' && failure?.code !== 'stale_listing') return failure;
  if (simulate(2)?.operationIndex === failure.operationIndex) return failure;
  const { protocol } = await reader.readWithFailover(
    ({ node, signal }) => node.fetchJson(NODE_STATUS, { path: 'status' }, signal),
    { signal },
  );
  return simulate(protocol.version);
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
  const { timestampMs } = await reader.getRecentContext(options);
  return computeEffect(description, records, { timestampMs }, account);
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
  return (await fetchRecords(reader, { signers: [], steps }, options)).draw;
}

/** Returns the existing records that the signers and the steps name, and the collections of those items. */
async function fetchRecords(
  reader: Reader,
  { signers, steps }: Pick<BodyDescription, 'signers' | 'steps'>,
  options: CallOptions,
): Promise<Records> {
  const records: Records = {
    account: new Map(),
    item: new Map(),
    draw: new Map(),
    collection: new Map(),
  };
  const loadRecords = (kind: RecordKind, ids: number[]) =>
    [...new Set(ids)].map(async (id) => {
      const { record } = await reader.findRecord(TABLES[kind] as Table<object>, id, options);
      if (record) (records[kind] as Map<number, object>).set(id, record);
    });
  const namedIds = [
    ...signers.flatMap((signer) =>
      signer.type === 'account' ? [{ kind: 'account', id: signer.id }] : [],
    ),
    ...steps.flatMap(({ operation }) => listIds(operation)),
  ];
  await Promise.all(
    Object.values(TABLES).flatMap((table) =>
      loadRecords(
        table.kind,
        namedIds.flatMap(({ kind, id }) => (kind === table.kind && !isReference(id) ? [id] : [])),
      ),
    ),
  );
  const collections = [...records.item.values()].flatMap(
    ({ edition }) => edition?.collection ?? [],
  );
  await Promise.all(loadRecords('collection', collections));
  return records;
}
