/** The check of a transaction against the verified state, before it can cost a fee. */

import { findRoot, MARKET_TABLES } from '../schema/market-proofs.js';
import type { Operation } from '../schema/operation.js';
import { CHANNEL_TABLE, type TableRoots, TABLES } from '../schema/proofs.js';
import { findExtension, type TransactionBody } from '../schema/transaction.js';
import type { CallOptions } from '../timing.js';
import { type AccountEffect, computeEffect } from '../transaction/effects.js';
import { getMaxMeteredBytes, quoteBody } from '../transaction/fees.js';
import { type BodyDescription, describeBody } from '../transaction/group.js';
import { type IdKind, isReference, listIds } from '../transaction/references.js';
import {
  findLatePurchase,
  findRefusal,
  type KeyCheck,
  type PredictedRefusal,
} from '../transaction/refusals.js';
import type { Records } from '../transaction/simulated-state.js';
import {
  findChannelRejection,
  type SimulatedFailure,
  Simulation,
} from '../transaction/simulation.js';
import { fetchRecords, fetchSimulatedRecords } from './named-records.js';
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
  'transfer_asset',
  'transfer_item',
  'list_item',
  'cancel_listing',
  'buy_item',
  'buy_tickets',
];

/** Returns whether the steps of `body` are worth simulating: it is not plain, or names an ID beyond `state`. */
export function needsSimulation(body: TransactionBody, state: TableRoots): boolean {
  const { operation } = body;
  const isPlain =
    PLAIN_OPERATIONS.includes(operation.type) &&
    !(operation.type === 'buy_tickets' && 'total' in operation) &&
    !findExtension(body, 'group');
  return (
    !isPlain ||
    listIds(operation).some(({ id, kind }) => !isReference(id) && id >= getNextId(state, kind))
  );
}

function getNextId(state: TableRoots, kind: IdKind): number {
  if (kind !== 'asset' && kind !== 'table' && kind !== 'offer')
    return TABLES[kind].getCount(state.ledger);
  return (findRoot(state, MARKET_TABLES[kind])?.leafCount ?? 0) + Number(kind === 'asset');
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
  const records = await (isSimulated
    ? fetchSimulatedRecords(reader, description, options)
    : fetchRecords(reader, { ...simulatedPart, steps: purchases }, options));
  const context = await reader.getRecentContext(options);
  const { view, roundIntervalMs } = reader;
  const simulation = new Simulation(simulatedPart, structuredClone(records), context);
  // A local clock that is ahead must not end the sales early.
  const timeMs = Math.min(view.nowMs, context.timestampMs + roundIntervalMs);
  const { fee } = quoteBody(body, context, records.draw);
  const failure =
    findRefusal(body, records, context, checkKey) ??
    simulation.findFailure({
      fee,
      maxFee: body.maxFee ?? fee,
      stateBytePrice: context.prices.stateByte,
    }) ??
    findLatePurchase(description, records, timeMs, view.keys.genesis.parameters);
  if (!failure) return undefined;
  const usedNumber = await findUsedNumber(reader, description, options);
  return { ...(usedNumber ?? failure), height: view.highestHeight };
}

/**
 * An applied transaction with the same channel number can cause any failure, as by emptying the account.
 * This read is the last, so it sees every transaction whose effect an earlier one has seen.
 */
async function findUsedNumber(
  reader: Reader,
  { preconditions }: BodyDescription,
  options: CallOptions,
): Promise<SimulatedFailure | undefined> {
  for (const precondition of preconditions) {
    if (precondition.type !== 'channel') continue;
    const { record = [] } = await reader.findRecord(CHANNEL_TABLE, precondition.account, options);
    const rejection = findChannelRejection(precondition, record);
    if (rejection?.code === 'channel_number_used')
      return { code: rejection.code, message: rejection.message, operationIndex: null };
  }
  return undefined;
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
  const records = await fetchSimulatedRecords(reader, { ...description, signers }, options);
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

/** Returns the size of the records that `body` creates only in some states. If it would fail, that is an upper bound. */
export async function predictMeteredBytes(
  reader: Reader,
  body: TransactionBody,
  options: CallOptions,
): Promise<number> {
  const maxBytes = getMaxMeteredBytes(body);
  if (maxBytes === 0) return 0;
  const description = describeBody(body);
  const records = await fetchSimulatedRecords(reader, description, options);
  const simulation = new Simulation(description, records, await reader.getRecentContext(options));
  return simulation.findFailure() ? maxBytes : simulation.meteredBytes;
}
