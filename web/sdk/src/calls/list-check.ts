/** The comparison of an ordered list with what its numbers were signed for earlier. */

import { ClientError, WalletError } from '../errors.js';
import { checkExpiry, fetchReceipt } from '../reads/transactions.js';
import type { ChannelLog, NumberRecord, OpenSignature } from '../transaction/channel-log.js';
import type { Reader } from './reader.js';

export class ListCheck {
  /**
   * `digests` are those of the list's entries, whose numbers start at `firstNumber`. `previousLogs` are
   * those of the replaced chains: a relaunch keeps the channels, so one of them may have applied a number.
   */
  constructor(
    private readonly reader: Reader,
    private readonly log: ChannelLog,
    private readonly previousLogs: readonly ChannelLog[],
    private readonly firstNumber: number,
    private readonly digests: readonly string[],
  ) {}

  /** Fails if another request may have applied the number of an entry from `startIndex` and below `endIndex`. */
  async checkAppliedEntries(
    startIndex: number,
    endIndex: number,
    signal: AbortSignal,
  ): Promise<void> {
    for (const [number, record] of this.#iterateConflicts(startIndex, endIndex)) {
      const isEqual =
        record.appliedDigest === undefined && (await this.#excludeOthers(number, record, signal));
      if (!isEqual)
        throw this.#createError(number, 'has applied another operation or memo, or may have');
    }
    for (const log of this.previousLogs) {
      for (const [number, record] of this.#iterateConflicts(startIndex, endIndex, log)) {
        if (record.appliedDigest === undefined && (await this.#hasEntryApplied(number, signal)))
          continue;
        throw this.#createError(
          number,
          'has applied another operation or memo before a relaunch, or may have',
        );
      }
    }
  }

  /** Returns whether a log or a receipt of this chain proves that the entry of `number` has applied. */
  async #hasEntryApplied(number: number, signal: AbortSignal): Promise<boolean> {
    const digest = this.#getDigest(number);
    const [record, ...previousRecords] = [this.log, ...this.previousLogs].map(
      (log) => [...log.iterateRecords(number, number + 1)][0]?.[1],
    );
    if ([record, ...previousRecords].some((other) => other?.appliedDigest === digest)) return true;
    for (const signature of record?.openSignatures ?? []) {
      if (signature.digest === digest && (await this.#resolveSignature(number, signature, signal)))
        return true;
    }
    return false;
  }

  /** Fails if another request can still apply the number of such an entry, which is unused at `height`. */
  async checkOpenEntries(
    startIndex: number,
    endIndex: number,
    height: number,
    signal: AbortSignal,
  ): Promise<void> {
    for (const [number, { openSignatures }] of this.#iterateConflicts(startIndex, endIndex)) {
      for (const signature of openSignatures) {
        if (signature.digest === this.#getDigest(number) || signature.expiry <= height) continue;
        if ((await this.#resolveSignature(number, signature, signal)) === false) continue;
        throw this.#createError(
          number,
          `was signed for another operation or memo, which can apply until height ${signature.expiry}`,
        );
      }
    }
  }

  *#iterateConflicts(
    startIndex: number,
    endIndex: number,
    log = this.log,
  ): Generator<[number, NumberRecord]> {
    for (const [number, record] of log.iterateRecords(
      this.firstNumber + startIndex,
      this.firstNumber + endIndex,
    )) {
      const { appliedDigest, openSignatures } = record;
      const digests =
        appliedDigest === undefined ? openSignatures.map(({ digest }) => digest) : [appliedDigest];
      if (digests.some((digest) => digest !== this.#getDigest(number))) yield [number, record];
    }
  }

  /** Returns whether it is proven that no signature with another digest has applied `number`. */
  async #excludeOthers(
    number: number,
    { openSignatures }: NumberRecord,
    signal: AbortSignal,
  ): Promise<boolean> {
    let isExcluded = true;
    for (const signature of openSignatures) {
      const isEqual = signature.digest === this.#getDigest(number);
      const isApplied = await this.#resolveSignature(number, signature, signal);
      if (isApplied) return isEqual;
      if (isApplied === undefined && !isEqual) isExcluded = false;
    }
    return isExcluded;
  }

  /** Returns whether `signature` has applied, or `undefined` if no node proves its outcome. */
  async #resolveSignature(
    number: number,
    { id, digest, expiry }: OpenSignature,
    signal: AbortSignal,
  ) {
    const { reader } = this;
    const ignoreFailure = (error: unknown) => {
      if (!(error instanceof ClientError)) throw error;
      return undefined;
    };
    const isApplied = await reader
      .readWithFailover((attempt) => fetchReceipt(attempt, id, expiry), { signal })
      .then(({ value }) => value.type === 'applied', ignoreFailure);
    const isExpired =
      isApplied === undefined &&
      expiry <= reader.view.highestHeight &&
      (await reader
        .readWithFailover((attempt) => checkExpiry(attempt, id, expiry), { signal })
        .then(() => true, ignoreFailure));
    if (isApplied === undefined && !isExpired) return undefined;
    this.log.storeOutcomes([{ number, id, digest, isApplied: isApplied ?? false }]);
    return isApplied ?? false;
  }

  #getDigest(number: number): string | undefined {
    return this.digests[number - this.firstNumber];
  }

  #createError(number: number, reason: string): WalletError {
    const message = `the list differs from an earlier one at index ${number - this.firstNumber}: the channel's number ${number} ${reason}`;
    return new WalletError('channel_conflict', message);
  }
}
