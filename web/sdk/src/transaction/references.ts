/** References from an operation of a group to the records that earlier ones create. */

import type { Operation } from '../schema/operation.js';
import type { RecordKind } from '../schema/proofs.js';

/** The record that the operation at the index `createdBy` of the same group creates. */
export interface Reference {
  createdBy: number;
}

type Id = number | Reference;

/** A kind of record that an operation can name by a reference. */
export type IdKind = RecordKind | 'asset' | 'table' | 'offer';

/**
 * The fields that hold IDs, at any depth. Every operation encodes its own in this order, which is that
 * of the bits in a reference mask. The `type` of an object is the kind of its `id`.
 */
const KIND_BY_FIELD = {
  offer: 'offer',
  table: 'table',
  draw: 'draw',
  collection: 'collection',
  item: 'item',
  target: 'nested',
  id: 'variant',
  asset: 'asset',
  recipient: 'account',
  account: 'account',
  commission: 'nested',
  outcomes: 'nested',
  prize: 'nested',
  prizes: 'nested',
  rules: 'nested',
} as const;
const ID_FIELDS = Object.entries(KIND_BY_FIELD);

type AllowReferences<T> = T extends number
  ? Id
  : T extends (infer Element)[]
    ? AllowReferences<Element>[]
    : {
        [Field in keyof T]: Field extends keyof typeof KIND_BY_FIELD
          ? AllowReferences<T[Field]>
          : T[Field];
      };

/** An operation in which a {@link Reference} may replace any ID. */
export type StepOperation = AllowReferences<Operation>;

/** Number of IDs in an operation that can be references. */
const REFERENCE_MASK_BITS = 32;

/** Returns a copy of `operation` in which `convertId` has replaced each ID. */
function mapIds(
  operation: StepOperation,
  convertId: (id: Id, kind: IdKind, position: number) => Id,
): StepOperation {
  let position = 0;
  const mapValue = (value: unknown): unknown => {
    if (Array.isArray(value)) return value.map(mapValue);
    if (typeof value !== 'object' || value === null) return value;
    const copy: Record<string, unknown> = { ...value };
    for (const [field, kind] of ID_FIELDS) {
      const child = copy[field];
      if (child === undefined) continue;
      copy[field] =
        kind === 'nested'
          ? mapValue(child)
          : convertId(child as Id, kind === 'variant' ? (copy.type as IdKind) : kind, position++);
    }
    return copy;
  };
  return mapValue(operation) as StepOperation;
}

export function isReference(id: unknown): id is Reference {
  return typeof id === 'object' && id !== null && 'createdBy' in id;
}

/** Returns the IDs and references in `operation`, in the order of their bits. */
export function listIds(operation: StepOperation): { id: Id; kind: IdKind }[] {
  const ids: { id: Id; kind: IdKind }[] = [];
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
