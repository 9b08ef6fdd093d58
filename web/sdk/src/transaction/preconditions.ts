/** The preconditions of a new transaction, from the versions that its caller has read. */

import { FormatError } from '../errors.js';
import {
  checkObject,
  convertField,
  defineList,
  defineRecord,
  type Codec,
  decodeValue,
  encodeValue,
  type Hex,
  U32,
  U53,
  U64,
} from '../schema/codec.js';
import { getAssignedKey } from '../schema/operation.js';
import {
  CHANNEL,
  MAX_ACCEPTED_VERSION_COUNT,
  type Precondition,
  type SignerId,
} from '../schema/transaction.js';
import { checkEncodedKeys } from '../schema/unknown-keys.js';
import { areSignersEqual, type Step } from './group.js';
import { isReference, listIds } from './references.js';

/**
 * The `version` of an item's record, as the caller has read it. The transaction then also accepts this
 * device's earlier listings of the item, unless it has an explicit salt. With `versions`, it accepts
 * exactly those one to four.
 */
export type ItemVersion = { item: number; version: bigint } | { item: number; versions: bigint[] };

/** The state that a transaction expects. In any other, it fails. */
export interface PreconditionOptions {
  /**
   * A listing, a cancellation, an acceptance, a table and a group need those of the items that they give
   * up. For a plain transfer, burn or draw, a `Client` reads the missing ones, and an offline signer assumes 0.
   */
  itemVersions?: readonly ItemVersion[];
  /** A `set_recovery_key` or `recover_account` needs the `recoveryVersion` of `Client.getKeyHistory`. */
  recoveryVersions?: readonly { account: number; version: bigint }[];
  /** One of the sender's 256 channels, whose next number must be `number`. Each number applies once. */
  channel?: { channel: number; number: number };
}

export const PRECONDITION_OPTION_KEYS = {
  itemVersions: true,
  recoveryVersions: true,
  channel: true,
} as const;

/** A precondition without the value that it expects. */
export type PreconditionKey =
  { type: 'item'; item: number } | { type: 'recovery'; account: number };

const CHANNEL_NUMBER = defineRecord({ channel: CHANNEL, number: U53 });
const READ_VERSION = defineRecord({ item: U53, version: U64 });
const EXACT_VERSIONS = defineRecord({
  item: U53,
  versions: defineList(U64, MAX_ACCEPTED_VERSION_COUNT, 1),
});
const RECOVERY_VERSION = defineRecord({ account: U32, version: U64 });
const VERSIONED_OPERATIONS = ['list_item', 'cancel_listing', 'accept_offer', 'create_table'];
/** A counterparty can hold a group back, so the owner must be able to revoke these too. */
const GROUP_OPERATIONS = [...VERSIONED_OPERATIONS, 'transfer_item', 'burn_item', 'create_draw'];

/** Returns a validated copy of the preconditions in `options`, which the caller may change later. */
export function copyPreconditionOptions({
  itemVersions = [],
  recoveryVersions = [],
  channel,
}: PreconditionOptions) {
  const copyItemVersion = (entry: ItemVersion): ItemVersion =>
    'versions' in checkObject(entry)
      ? copyValue(EXACT_VERSIONS as Codec<ItemVersion>, entry)
      : copyValue(READ_VERSION as Codec<ItemVersion>, entry);
  return {
    itemVersions: copyList('itemVersions', itemVersions, copyItemVersion),
    recoveryVersions: copyList('recoveryVersions', recoveryVersions, (entry) =>
      copyValue(RECOVERY_VERSION, entry),
    ),
    channel:
      channel === undefined
        ? channel
        : convertField('channel', () => copyValue(CHANNEL_NUMBER, channel)),
  };
}

function copyValue<T>(codec: Codec<T>, value: T): T {
  const copy = decodeValue(codec, encodeValue(codec, value));
  checkEncodedKeys(value, copy);
  return copy;
}

function copyList<T>(name: string, list: readonly T[], copyElement: (element: T) => T): T[] {
  if (!Array.isArray(list)) throw new FormatError('expected a list', [name]);
  return list.map((element: T, index) =>
    convertField(name, () => convertField(index, () => copyElement(element))),
  );
}

/** Returns the preconditions that `options` state for a transaction of `sender`, in their encoded order. */
export function createPreconditions(sender: number, options: PreconditionOptions): Precondition[] {
  const { itemVersions, recoveryVersions, channel } = copyPreconditionOptions(options);
  const preconditions: Precondition[] = channel
    ? [{ type: 'channel', account: sender, ...channel }]
    : [];
  for (const entry of itemVersions) {
    const versions = 'versions' in entry ? [...new Set(entry.versions)] : [entry.version];
    versions.sort((left, right) => Number(left - right));
    preconditions.push({ type: 'item', item: entry.item, versions });
  }
  for (const entry of recoveryVersions) preconditions.push({ type: 'recovery', ...entry });
  return preconditions.sort(comparePreconditions);
}

function comparePreconditions(left: Precondition, right: Precondition): number {
  const getKey = (precondition: Precondition): [typeIndex: number, id: number] => {
    if (precondition.type === 'item') return [1, precondition.item];
    if (precondition.type === 'recovery') return [2, precondition.account];
    return [0, 256 * precondition.account + precondition.channel];
  };
  const [leftKey, rightKey] = [getKey(left), getKey(right)];
  return leftKey[0] - rightKey[0] || leftKey[1] - rightKey[1];
}

/** Fails if no block can include a transaction of `signers` with `preconditions`. */
export function checkPreconditionForm(
  preconditions: readonly Precondition[],
  signers: readonly SignerId[],
): void {
  const isAscending = <T>(list: readonly T[], compare: (left: T, right: T) => number) =>
    list.every((element, index) => index === 0 || compare(list[index - 1] as T, element) < 0);
  const rejectList = (reason: string) => {
    throw new FormatError(reason, ['preconditions']);
  };
  if (!isAscending(preconditions, comparePreconditions))
    rejectList('expected each record once, in ascending order');
  for (const precondition of preconditions) {
    if (
      precondition.type === 'item' &&
      !isAscending(precondition.versions, (left, right) => Number(left - right))
    )
      rejectList(`expected ascending versions of item ${precondition.item}`);
    if (
      precondition.type === 'channel' &&
      !signers.some((signer) =>
        areSignersEqual(signer, { type: 'account', id: precondition.account }),
      )
    )
      rejectList(`account ${precondition.account} has a channel, but is not a signer`);
  }
}

/** Returns the records whose versions `steps` must state. One that they create needs none. */
export function listRequiredPreconditions(
  steps: readonly Step[],
  isGroup: boolean,
): PreconditionKey[] {
  const [items, accounts] = [new Set<number>(), new Set<number | undefined>()];
  /** The account of each assigned key, or `undefined` for a new account. */
  const keyHolders = new Map<Hex, number | undefined>();
  for (const { signer, operation } of steps) {
    if ((isGroup ? GROUP_OPERATIONS : VERSIONED_OPERATIONS).includes(operation.type)) {
      for (const { id, kind } of listIds(operation))
        if (kind === 'item' && !isReference(id)) items.add(id);
    }
    let account = signer.type === 'account' ? signer.id : keyHolders.get(signer.publicKey);
    if (operation.type === 'create_account') account = undefined;
    if (operation.type === 'recover_account')
      account = isReference(operation.account) ? undefined : operation.account;
    if (operation.type === 'recover_account' || operation.type === 'set_recovery_key')
      accounts.add(account);
    const assignedKey = getAssignedKey(operation);
    if (assignedKey !== undefined) keyHolders.set(assignedKey, account);
  }
  return [
    ...[...items].map((item) => ({ type: 'item', item }) as const),
    ...[...accounts]
      .filter((account) => account !== undefined)
      .map((account) => ({ type: 'recovery', account }) as const),
  ];
}

/** Returns the records whose versions `steps` need, and `preconditions` lack. */
export function listMissingPreconditions(
  steps: readonly Step[],
  isGroup: boolean,
  preconditions: readonly Precondition[],
): PreconditionKey[] {
  const getId = (value: Precondition | PreconditionKey) =>
    value.type === 'item' ? value.item : value.account;
  return listRequiredPreconditions(steps, isGroup).filter(
    (key) => !preconditions.some((other) => other.type === key.type && getId(other) === getId(key)),
  );
}

/** Returns the error of a call whose options lack the version of `key`. */
export function createMissingVersionError(key: PreconditionKey): FormatError {
  return key.type === 'item'
    ? new FormatError(
        `expected { item: ${key.item}, version }, with the version that getItem returned`,
        ['itemVersions'],
      )
    : new FormatError(
        `expected { account: ${key.account}, version }, with the recoveryVersion that getKeyHistory returned`,
        ['recoveryVersions'],
      );
}
