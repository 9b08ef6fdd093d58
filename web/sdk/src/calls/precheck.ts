/** The check of a transaction against the verified state, before it can cost a fee. */

import type { LedgerSummary } from '../schema/chain.js';
import type { Operation } from '../schema/operation.js';
import { type RecordKind, type Table, TABLES } from '../schema/proofs.js';
import { findExtension, type TransactionBody } from '../schema/transaction.js';
import type { CallOptions } from '../timing.js';
import { type PriceContext, quoteBody } from '../transaction/fees.js';
import { describeBody } from '../transaction/group.js';
import { isReference, listIds } from '../transaction/references.js';
import { type Records, type SimulatedFailure, Simulation } from '../transaction/simulation.js';
import type { Reader } from './reader.js';

/** Why a transaction would fail in the state of `height`. */
export type PredictedFailure = SimulatedFailure & { height: number };

/** They compete for tickets or items, or are the bulk of all traffic, and a failure costs the least fee. */
const PLAIN_OPERATIONS: Operation['type'][] = [
  'transfer',
  'transfer_item',
  'list_item',
  'cancel_listing',
  'buy_item',
  'buy_tickets',
];

/** Returns whether `body` is worth a round trip: it is not plain, or names an ID beyond `ledger`. */
export function needsPrecheck(body: TransactionBody, ledger: LedgerSummary): boolean {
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

/** Reads the records that `body` names, and simulates it after the block of `context`. */
export async function predictFailure(
  reader: Reader,
  body: TransactionBody,
  context: PriceContext & { timestampMs: number },
  options: CallOptions,
): Promise<PredictedFailure | undefined> {
  const description = describeBody(body);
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
    ...description.signers.flatMap((signer) =>
      signer.type === 'account' ? [{ kind: 'account', id: signer.id }] : [],
    ),
    ...description.steps.flatMap(({ operation }) => listIds(operation)),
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

  const failure = new Simulation(
    description,
    records,
    context.timestampMs,
    context.prices.stateByte,
  ).findFailure(quoteBody(body, context).fee);
  return failure && { ...failure, height: reader.view.highestHeight };
}
