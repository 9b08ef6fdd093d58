import {
  describeBody,
  type Hex,
  type SendOutcome,
  type Transaction,
  type TransactionBody,
} from '@dervanta/sdk';
import { computed } from '@preact/signals';

import type { ChainMonitor } from '../chain/monitor.js';
import { waitForDelay } from '../timing.js';
import { formatValue, isUnresolved, type Submission, SubmissionStore } from './submission-store.js';

const MAX_PENDING_COUNT = 16;
/** One attempt lasts this many round intervals, and at least `MIN_TIMEOUT_MS`. */
const TIMEOUT_ROUND_COUNT = 6;
const MIN_TIMEOUT_MS = 10_000;
const RESEND_DELAY_MS = 1000;

/**
 * Sends signed transactions until each has an outcome. It never signs, because a second signature
 * could execute as well. Every tab shows every submission, and resends those of a closed tab.
 */
export class Outbox {
  readonly #store: SubmissionStore;
  readonly visibleSubmissions = computed(() =>
    this.#store.submissions.value.filter(({ isDismissed }) => !isDismissed),
  );
  readonly proposals = computed(() =>
    this.#store.submissions.value.filter(({ outcome }) => outcome.status === 'proposed'),
  );
  readonly #timeoutMs: number;
  /** The submissions that this tab is sending. */
  readonly #trackedIds = new Set<Hex>();

  constructor(private readonly monitor: ChainMonitor) {
    const { chainId, genesis } = monitor.client;
    this.#store = new SubmissionStore(chainId);
    this.#timeoutMs = Math.max(
      TIMEOUT_ROUND_COUNT * genesis.parameters.roundIntervalMs,
      MIN_TIMEOUT_MS,
    );
    this.#adoptSubmissions();
    setInterval(() => this.#adoptSubmissions(), this.#timeoutMs);
    monitor.height.subscribe((height) => this.#deleteExpiredProposals(height ?? 0));
  }

  /** Returns a submission with the steps of `body` that has executed or still may. */
  findRepeat(body: TransactionBody): Submission | undefined {
    return this.#store
      .loadSubmissions()
      .filter(
        (submission) =>
          isUnresolved(submission) || ['applied', 'proposed'].includes(submission.outcome.status),
      )
      .findLast(({ transaction }) => formatSteps(transaction.body) === formatSteps(body));
  }

  /** Remembers `transaction`, which lacks another party's signature, until it expires. */
  addProposal(transaction: Transaction): void {
    this.#store.addTransaction(transaction, 'proposed');
  }

  /** Stores `transaction` before it returns, and resolves with its outcome. */
  sendTransaction(transaction: Transaction): Promise<SendOutcome> {
    if (this.#store.loadSubmissions().filter(isUnresolved).length >= MAX_PENDING_COUNT) {
      throw new Error(`${MAX_PENDING_COUNT} transactions are already pending`);
    }
    return this.#trackSubmission(this.#store.addTransaction(transaction), false);
  }

  /** Returns whether a later block may include `submission`. */
  canExecute(submission: Submission): boolean {
    const height = this.monitor.height.value ?? 0;
    return isUnresolved(submission) && height < submission.transaction.body.expiry;
  }

  /** Hides `submission`, which can no longer execute, and stops asking for its outcome. */
  dismissSubmission(submission: Submission): void {
    if (isUnresolved(submission)) this.#store.deleteSubmission(submission.id);
    else this.#store.storeSubmission({ ...submission, isDismissed: true });
  }

  dismissAppliedSubmissions(): void {
    for (const submission of this.#store.loadSubmissions()) {
      if (submission.outcome.status === 'applied') this.dismissSubmission(submission);
    }
  }

  #deleteExpiredProposals(height: number): void {
    for (const { id, transaction } of this.proposals.peek()) {
      if (transaction.body.expiry <= height) this.#store.deleteSubmission(id);
    }
  }

  #adoptSubmissions(): void {
    for (const submission of this.#store.submissions.peek().filter(isUnresolved)) {
      if (!this.#trackedIds.has(submission.id)) void this.#trackSubmission(submission, true);
    }
  }

  async #trackSubmission({ id, transaction }: Submission, isResend: boolean): Promise<SendOutcome> {
    this.#trackedIds.add(id);
    for (; ; isResend = true) {
      const result = await this.monitor.client.sendTransaction(transaction, {
        timeoutMs: this.#timeoutMs,
      });
      // A node may hold the transaction from an earlier attempt, so a later refusal decides nothing.
      const outcome: SendOutcome =
        isResend && result.status === 'refused' ? { status: 'unknown' } : result;
      const stored = this.#store.findSubmission(id);
      // Another tab may have resolved or deleted the submission meanwhile.
      const isOpen = stored !== undefined && isUnresolved(stored);
      if (stored && (isOpen || outcome.status !== 'unknown')) {
        this.#store.storeSubmission({ ...stored, outcome });
      }
      if (!isOpen || outcome.status !== 'unknown') {
        this.#trackedIds.delete(id);
        await this.monitor.refreshState();
        return outcome;
      }
      await waitForDelay(RESEND_DELAY_MS);
    }
  }
}

/** A form derives the close time from the current time, so its repeat has another one. */
function formatSteps(body: TransactionBody): string {
  return formatValue(
    describeBody(body).steps.map(({ signer, operation }) => [
      signer,
      { ...operation, closeTimeMs: undefined },
    ]),
  );
}
