/**
 * The sequence numbers that order the listings and cancellations of an item.
 *
 * The ledger stores a number only up to the first of its block's height. So an applied cancellation
 * revokes every listing that was signed before its block, and no cancellation revokes a
 * listing whose number is that of a future height.
 */

import { FormatError, WalletError } from '../errors.js';
import { createLocalStore } from '../local-store.js';
import type { Hex } from '../schema/codec.js';
import { findExtension, type SignerId, type TransactionBody } from '../schema/transaction.js';
import { FORMAT_1_EXPIRY_DISTANCE, getDefaultExpiryDistance } from './fees.js';
import { areSignersEqual, describeBody, type Plan, SEQUENCES_PER_HEIGHT } from './group.js';

export const MAX_LISTING_SEQUENCE = Number.MAX_SAFE_INTEGER;
/** A cancellation's excess over this value is the highest number of a listing that it removes. */
const CANCELLATION_SEQUENCE_BASE = 2 ** 52;
/**
 * A current state trails the chain by less than this. A stored number from further ahead belongs to
 * another copy of the chain, such as one before a restore.
 */
const MAX_LAG_MS = 60_000;

/** A verified block, and the chain's time now. */
export interface ChainPosition {
  height: number;
  timestampMs: number;
  nowMs: number;
  roundIntervalMs: number;
}

/** The client of a chain that has verified its highest block. */
interface PositionSource {
  getPosition: () => ChainPosition;
  /** Verifies a state of at least `minHeight`, or fails. */
  fetchState: (minHeight: number) => Promise<unknown>;
}

const sequenceStore = createLocalStore('listing-sequence', { isFlushed: false });
/** What the clients of this process know, by chain ID. */
const lastSequences = new Map<Hex, number>();
const positionSources = new Map<Hex, PositionSource>();

/** Returns whether a step of `plan` has the operation `type`. */
export function hasOperation(
  { steps }: Plan,
  type: 'list_item' | 'cancel_listing' | 'set_recovery_key',
): boolean {
  return steps.some(({ operation }) => operation.type === type);
}

/** Returns whether the ledger orders a step of `plan` by the height that its number states. */
export function needsSigningHeight({ steps }: Plan): boolean {
  return steps.some(({ operation }) =>
    ['list_item', 'recover_account', 'set_recovery_key'].includes(operation.type),
  );
}

/** Lets signers of `chainId` find out which heights are final. */
export function setPositionSource(chainId: Hex, source: PositionSource): void {
  const previousHeight = positionSources.get(chainId)?.getPosition().height ?? 0;
  if (source.getPosition().height >= previousHeight) positionSources.set(chainId, source);
}

/** Returns the least number of a listing whose signer knows the final `height`. */
export function getFirstSequence(height: number): number {
  return (height + 1 + FORMAT_1_EXPIRY_DISTANCE) * SEQUENCES_PER_HEIGHT;
}

/**
 * Returns a function that gives the number of a call that starts now. That is at least `minSequence`,
 * and above those of all listings up to `height` and of those that this process has signed until now.
 * With `isStored`, that includes the other processes of this user or origin.
 */
export function createSequenceGenerator(chainId: Hex, isStored: boolean) {
  const listLastSequences = () => [
    lastSequences.get(chainId) ?? 0,
    isStored ? loadSequence(chainId) : 0,
  ];
  const [startTimeMs, earlierSequences] = [Date.now(), listLastSequences()];
  return (
    { height, timestampMs, roundIntervalMs }: Omit<ChainPosition, 'nowMs'>,
    minSequence = 0,
  ): number => {
    const limit = getFirstSequence(height + 1 + Math.ceil(MAX_LAG_MS / roundIntervalMs));
    const findMaximum = (sequences: number[]) =>
      Math.max(...sequences.filter((sequence) => sequence < limit));
    const elapsedMs = Math.min(Math.max(startTimeMs - timestampMs, 0), SEQUENCES_PER_HEIGHT / 2);
    const sequence = Math.max(
      getFirstSequence(height) + elapsedMs,
      findMaximum(earlierSequences) + 1,
      minSequence,
    );
    const highestSequence = Math.max(sequence, findMaximum(listLastSequences()));
    lastSequences.set(chainId, highestSequence);
    if (isStored) storeSequence(chainId, highestSequence);
    return sequence;
  };
}

/**
 * Returns the number of a cancellation. Block timestamps are at least a round interval apart, so the
 * age of a block bounds the final height even if the block lags. One more round allows for a slow clock.
 */
export function selectCancellationSequence({
  height,
  timestampMs,
  roundIntervalMs,
}: Omit<ChainPosition, 'nowMs'>): number {
  const ageMs = Date.now() - timestampMs;
  if (ageMs < 0) return MAX_LISTING_SEQUENCE;
  const maxHeight = height + Math.floor(ageMs / roundIntervalMs) + 1;
  const bound = Math.min(getFirstSequence(maxHeight + 1), CANCELLATION_SEQUENCE_BASE) - 1;
  return CANCELLATION_SEQUENCE_BASE + bound;
}

/** Returns whether a cancellation's `sequence` states that it precedes the item's current listing. */
export function isCancellationSuperseded(sequence: number, listingSequence: number): boolean {
  const bound = sequence - CANCELLATION_SEQUENCE_BASE;
  return bound >= 0 && bound < listingSequence;
}

/**
 * Returns a number for `plan` that depends only on `expiry`, so that a repeated call gives the same
 * body. It fails for a listing, and if that number states a height above the final `height`.
 */
export function deriveRepeatableSequence(
  plan: Plan,
  { height, roundIntervalMs }: Pick<ChainPosition, 'height' | 'roundIntervalMs'>,
  expiry: number | undefined,
): number {
  if (hasOperation(plan, 'list_item')) {
    throw new FormatError(
      'a list_item takes no explicit salt, since its sequence number must exceed all earlier ones; store and resend the signed transaction',
    );
  }
  // An account that the group creates has no earlier recovery key.
  const steps = plan.steps.filter(
    ({ signer, operation }) => signer.type !== 'key' || operation.type !== 'set_recovery_key',
  );
  if (!needsSigningHeight({ steps })) return getFirstSequence(0);
  const maxExpiry = height + getDefaultExpiryDistance(roundIntervalMs);
  if (expiry !== undefined && expiry > maxExpiry) {
    throw new FormatError(
      `expiry is ${expiry}; expected at most ${maxExpiry}, since it orders a recovery step with an explicit salt`,
    );
  }
  return getFirstSequence(Math.max(height - (maxExpiry - (expiry ?? maxExpiry)), 0));
}

/**
 * Returns the number of an offline listing, if a client of this process has verified a block that
 * orders it later than `expiry` does. It then follows the cancellations up to that block.
 */
export function generateOfflineSequence(chainId: Hex, expiry: number): number | undefined {
  const position = positionSources.get(chainId)?.getPosition();
  if (!position || position.height >= expiry) return undefined;
  const sequence = createSequenceGenerator(chainId, false)(position);
  return sequence > expiry * SEQUENCES_PER_HEIGHT ? sequence : undefined;
}

/**
 * Returns an item that `account` transfers and then lists in `body`. Under protocol version 2, an
 * item that leaves its owner and returns loses its cancellations.
 */
function findListingAfterTransfer(body: TransactionBody, account: number): number | undefined {
  const transferredItems = new Set<number>();
  for (const { signer, operation } of describeBody(body).steps) {
    if (!areSignersEqual(signer, { type: 'account', id: account })) continue;
    if (!('item' in operation) || typeof operation.item !== 'number') continue;
    if (operation.type === 'transfer_item') transferredItems.add(operation.item);
    if (operation.type === 'list_item' && transferredItems.has(operation.item))
      return operation.item;
  }
  return undefined;
}

/**
 * Returns whether `body` has a listing of `account` that a cancellation might not revoke: its number
 * states a height above the final `height`, or the account transfers the item in an earlier step.
 */
export function hasIrrevocableListing(
  body: TransactionBody,
  account: number,
  height: number,
): boolean {
  const { steps, listingSequence = 0 } = describeBody(body);
  const ownSteps = steps.filter(({ signer }) => signer.type === 'account' && signer.id === account);
  return (
    findListingAfterTransfer(body, account) !== undefined ||
    (listingSequence >= getFirstSequence(height + 1) &&
      hasOperation({ steps: ownSteps }, 'list_item'))
  );
}

/**
 * Fails if {@link hasIrrevocableListing} holds. Without the final `height`, it fails for every
 * listing: the author of `body` has chosen its expiry too.
 */
function checkListingSequence(
  body: TransactionBody,
  account: number,
  height: number | undefined,
): void {
  if (!hasIrrevocableListing(body, account, height ?? -Infinity)) return;
  const item = findListingAfterTransfer(body, account);
  if (item !== undefined) {
    const message = `the transaction transfers item ${item} before it lists it, so a cancellation might not revoke the listing`;
    throw new WalletError('irrevocable_listing', message);
  }
  const expected =
    height === undefined
      ? 'the current height as the option height'
      : `less than ${getFirstSequence(height + 1)} at height ${height}`;
  const message = `the listing has the sequence number ${describeBody(body).listingSequence}; expected ${expected}, since no cancellation revokes the number of a future height`;
  throw new WalletError('irrevocable_listing', message);
}

/**
 * Fails if `signer` authorizes a recovery or a change of a recovery key in `body` that the next one
 * might not revoke: its number is absent, or states a height above the final `height`.
 */
function checkRecoverySequence(
  body: TransactionBody,
  signer: SignerId,
  height: number | undefined,
): void {
  // The account that requests a recovery only pays for it.
  const isAuthorizer = describeBody(body).steps.some(
    ({ signer: requester, operation: { type } }) =>
      signer.type === 'key'
        ? type === 'set_recovery_key' || type === 'recover_account'
        : type === 'set_recovery_key' && areSignersEqual(requester, signer),
  );
  const sequence = findExtension(body, 'listing_sequence')?.sequence;
  const limit = getFirstSequence((height ?? -Infinity) + 1);
  if (!isAuthorizer || (sequence ?? Infinity) < limit) return;
  const expected =
    height === undefined
      ? 'the current height as the option height'
      : `one less than ${limit} at height ${height}`;
  const message = `the transaction has the sequence number ${sequence}; expected ${expected}, or else a later recovery could not revoke it`;
  throw new WalletError('irrevocable_recovery', message);
}

/**
 * Fails if `signer` could not revoke a step of `body` that it authorizes. Without the final `height`,
 * it uses the highest that a client of this process has verified, and reads the state if that is too low.
 */
export async function checkSequence(
  chainId: Hex,
  body: TransactionBody,
  signer: SignerId,
  height: number | undefined,
): Promise<void> {
  const checkSteps = () => {
    const finalHeight = height ?? positionSources.get(chainId)?.getPosition().height;
    if (signer.type === 'account') checkListingSequence(body, signer.id, finalHeight);
    checkRecoverySequence(body, signer, finalHeight);
  };
  try {
    checkSteps();
  } catch {
    if (height === undefined) await fetchSigningState(chainId, body);
    checkSteps();
  }
}

/** Tries to verify the height that `body` states, unless too few round intervals have passed for it. */
async function fetchSigningState(chainId: Hex, body: TransactionBody): Promise<void> {
  const source = positionSources.get(chainId);
  if (!source) return;
  const { height, timestampMs, nowMs, roundIntervalMs } = source.getPosition();
  const sequence =
    findExtension(body, 'listing_sequence')?.sequence ?? body.expiry * SEQUENCES_PER_HEIGHT;
  const signingHeight = Math.floor((sequence - getFirstSequence(0)) / SEQUENCES_PER_HEIGHT);
  const maxHeight = height + 1 + Math.ceil((nowMs - timestampMs) / roundIntervalMs);
  if (signingHeight > height && signingHeight <= maxHeight)
    await source.fetchState(signingHeight).catch(() => undefined);
}

function loadSequence(chainId: Hex): number {
  try {
    const sequence = Number(sequenceStore.loadText(chainId));
    return Number.isSafeInteger(sequence) ? sequence : 0;
  } catch {
    return 0;
  }
}

function storeSequence(chainId: Hex, sequence: number): void {
  try {
    sequenceStore.saveText(chainId, String(sequence));
  } catch {
    // Without storage, the height and the clock still order the listings of different processes.
  }
}
