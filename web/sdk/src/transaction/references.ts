/** References from an operation of a group to the records that earlier ones create. */

import type { Prize } from '../schema/draw.js';
import type { Operation } from '../schema/operation.js';
import type { RecordKind } from '../schema/proofs.js';

/** The record that the operation at the index `createdBy` of the same group creates. */
export interface Reference {
  createdBy: number;
}

type Id = number | Reference;

const KIND_BY_FIELD = {
  item: 'item',
  draw: 'draw',
  collection: 'collection',
  recipient: 'account',
  account: 'account',
} as const;

/** The fields that hold IDs, in the order of their bits in a reference mask. */
const ID_FIELDS: Partial<Record<Operation['type'], (keyof typeof KIND_BY_FIELD)[]>> = {
  transfer: ['recipient'],
  transfer_item: ['item', 'recipient'],
  list_item: ['item'],
  cancel_listing: ['item'],
  buy_item: ['item'],
  burn_item: ['item'],
  buy_tickets: ['draw'],
  cancel_draw: ['draw'],
  recover_account: ['account'],
  mint_editions: ['collection', 'recipient'],
};

type AllowReferences<T> = {
  [Field in keyof T]: Field extends keyof typeof KIND_BY_FIELD
    ? Id
    : Field extends 'prizes'
      ? (Prize | { type: 'item'; id: Id })[]
      : T[Field];
};

/** An operation in which a {@link Reference} may replace any ID. */
export type StepOperation = AllowReferences<Operation>;

/** Number of IDs in an operation that can be references. */
const REFERENCE_MASK_BITS = 32;

/** Returns a copy of `operation` in which `convertId` has replaced each ID. */
function mapIds(
  operation: StepOperation,
  convertId: (id: Id, kind: RecordKind, position: number) => Id,
): StepOperation {
  let position = 0;
  if (operation.type === 'create_draw' && Array.isArray(operation.prizes)) {
    const prizes = operation.prizes.map((prize) =>
      prize.type === 'item' ? { ...prize, id: convertId(prize.id, 'item', position++) } : prize,
    );
    return { ...operation, prizes };
  }
  const copy: Record<string, unknown> = { ...operation };
  for (const field of ID_FIELDS[operation.type] ?? []) {
    copy[field] = convertId(copy[field] as Id, KIND_BY_FIELD[field], position++);
  }
  return copy as StepOperation;
}

export function isReference(id: unknown): id is Reference {
  return typeof id === 'object' && id !== null && 'createdBy' in id;
}

/** Returns the IDs and references in `operation`, in the order of their bits. */
export function listIds(operation: StepOperation): { id: Id; kind: RecordKind }[] {
  const ids: { id: Id; kind: RecordKind }[] = [];
  mapIds(operation, (id, kind) => ids.push({ id, kind }));
  return ids;
}

/** Returns the encoded form of `stepOperation`: indices instead of references, and their mask. */
export function packReferences(stepOperation: StepOperation) {
  let referenceMask = 0;
  const operation = mapIds(stepOperation, (id, _, position) => {
    if (!isReference(id)) return id;
    referenceMask += 2 ** position;
    return id.createdBy;
  }) as Operation;
  return { operation, referenceMask };
}

/** The inverse of {@link packReferences}. */
export function unpackReferences(operation: Operation, referenceMask: number): StepOperation {
  return mapIds(operation, (id, _, position) =>
    position < REFERENCE_MASK_BITS && (referenceMask >>> position) & 1
      ? { createdBy: id as number }
      : id,
  );
}

/** Returns `operation` with each reference replaced by the ID that `getId` returns for its step. */
export function resolveReferences(
  operation: StepOperation,
  getId: (stepIndex: number) => number,
): Operation {
  return mapIds(operation, (id) => (isReference(id) ? getId(id.createdBy) : id)) as Operation;
}
