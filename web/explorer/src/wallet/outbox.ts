import {
  computeTransactionId,
  convertReceipt,
  describeBody,
  type Hex,
  listMissingSigners,
  type SendOutcome,
  type Transaction,
} from '@dervanta/sdk';
import { computed, signal } from '@preact/signals';

import type { ChainMonitor } from '../chain/monitor.js';
import { waitForDelay } from '../timing.js';
import { listRequests } from './repeats.js';
import {
  isOutstanding,
  isUnresolved,
  mayBeApplied,
  type Submission,
  SubmissionStore,
} from './submission-store.js';

const MAX_PENDING_COUNT = 16;
/** One attempt lasts this many round intervals, and at least `MIN_TIMEOUT_MS`. */
const TIMEOUT_ROUND_COUNT = 6;
const MIN_TIMEOUT_MS = 10_000;
const RESEND_DELAY_MS = 1000;
/** Minimum time between two lookups of one proposal. */
const LOOKUP_INTERVAL_MS = 3000;

/**
 * Sends signed transactions until each has an outcome. It never signs, because a second signature
 * could execute as well. Every tab shows every submission, and resends those of a closed tab.
 */
export class Outbox {
  readonly submissions = computed(() => this.store.submissions.value);
  readonly visibleSubmissions = computed(() =>
    this.store.submissions.value.filter(({ isDismissed }) => !isDismissed),
  );
  readonly proposals = computed(() =>
    this.store.submissions.value.filter(({ outcome }) => outcome.status === 'proposed'),
  );
  /** The stores of the chains before a relaunch. Their submissions count as repeats, and are never sent. */
  readonly previousStores = signal<SubmissionStore[]>([]);
  /** The submissions that had no outcome at a relaunch. No node of this chain can prove one. */
  readonly orphanedSubmissions = computed(() =>
    this.previousStores.value.flatMap(({ chainId, submissions }) =>
      submissions.value.filter(isOutstanding).map((submission) => ({ ...submission, chainId })),
    ),
  );
  readonly #timeoutMs: number;
  /** The submissions that this tab is sending, and the proposals that it is looking up. */
  readonly #trackedIds = new Set<Hex>();
  readonly #proposalLookups = new Set<Hex>();

  private constructor(
    private readonly monitor: ChainMonitor,
    private readonly store: SubmissionStore,
  ) {
    const { genesis } = monitor.client;
    this.#timeoutMs = Math.max(
      TIMEOUT_ROUND_COUNT * genesis.parameters.roundIntervalMs,
      MIN_TIMEOUT_MS,
    );
    this.#adoptSubmissions();
    setInterval(() => this.#adoptSubmissions(), this.#timeoutMs);
    monitor.height.subscribe((height) => this.#resolveProposals(height ?? 0));
  }

  static async open(monitor: ChainMonitor): Promise<Outbox> {
    return new Outbox(monitor, await SubmissionStore.open(monitor.client.chainId));
  }

  /**
   * Returns another submission that has executed or still may, and that shares an operation of
   * `account` with `transaction`. If that has no such operation, all steps must be equal. Operations
   * on one item do not count, since a second one cannot add to the first.
   */
  findRepeat(
    transaction: Transaction,
    account: number,
    submissions = this.store.submissions.value,
  ): Submission | undefined {
    const id = computeTransactionId(this.monitor.client.chainId, transaction.body);
    const requests = listRequests(transaction, account);
    const previousSubmissions = this.previousStores.value.flatMap(
      (store) => store.submissions.value,
    );
    return [...previousSubmissions, ...submissions].findLast(
      (submission) =>
        submission.id !== id &&
        mayBeApplied(submission) &&
        !isFinishedPlay(submission) &&
        listRequests(submission.transaction, account).some((request) => requests.includes(request)),
    );
  }

  /**
   * Stores `transaction` of `account` on disk, as a proposal if it lacks a signature. It stores
   * nothing if its newest repeat is not `acceptedRepeatId`, as after a send in another tab.
   */
  addTransaction(
    transaction: Transaction,
    account: number,
    acceptedRepeatId: Hex | undefined,
  ): Promise<Submission | undefined> {
    return this.#storeTransaction(transaction, (submissions) => {
      const repeat = this.findRepeat(transaction, account, submissions);
      return !repeat || repeat.id === acceptedRepeatId;
    });
  }

  /** Stores and sends the complete `transaction`, which needs no signature of the visitor. */
  async forwardTransaction(transaction: Transaction): Promise<void> {
    const submission = await this.#storeTransaction(transaction, () => true);
    if (submission) await this.sendSubmission(submission);
  }

  /** Sends the stored `submission`, and resolves with its outcome. */
  async sendSubmission({ id, transaction }: Submission): Promise<Submission['outcome']> {
    this.#trackedIds.add(id);
    try {
      for (;;) {
        const outcome = await this.monitor.client.sendTransaction(transaction, {
          timeoutMs: this.#timeoutMs,
          signedChainId: this.store.chainId,
        });
        // Another tab may have resolved or deleted the submission meanwhile.
        const stored = await this.store.updateSubmission(id, (submission) =>
          isUnresolved(submission) || outcome.status !== 'unknown'
            ? { ...submission, outcome: keepCause(outcome, submission.outcome) }
            : submission,
        );
        if (!stored || !isUnresolved(stored)) {
          await this.monitor.refreshState();
          return stored?.outcome ?? outcome;
        }
        await waitForDelay(RESEND_DELAY_MS);
      }
    } finally {
      this.#trackedIds.delete(id);
    }
  }

  /** Returns whether a submission may still give `account` another key. */
  hasPendingKeyChange(account: number): boolean {
    return this.store.submissions
      .peek()
      .some(
        (submission) =>
          this.canExecute(submission) &&
          describeBody(submission.transaction.body).steps.some(({ signer, operation }) =>
            operation.type === 'recover_account'
              ? operation.account === account
              : operation.type === 'change_key' &&
                signer.type === 'account' &&
                signer.id === account,
          ),
      );
  }

  /** Returns whether a later block may include `submission`. */
  canExecute(submission: Submission): boolean {
    const height = this.monitor.height.value ?? 0;
    return isUnresolved(submission) && height < submission.transaction.body.expiry;
  }

  /** Hides `submission`, which can no longer execute, and stops asking for its outcome. */
  async dismissSubmission({ id }: Submission): Promise<void> {
    await this.store.updateSubmission(id, markDismissed);
  }

  /** Hides the orphaned submission `id`. */
  async dismissOrphanedSubmission(id: Hex): Promise<void> {
    for (const store of this.previousStores.peek()) await store.updateSubmission(id, markDismissed);
  }

  async dismissAppliedSubmissions(): Promise<void> {
    for (const submission of this.visibleSubmissions.peek()) {
      if (submission.outcome.status === 'applied') await this.dismissSubmission(submission);
    }
  }

  #storeTransaction(transaction: Transaction, isAllowed: (submissions: Submission[]) => boolean) {
    const status = listMissingSigners(transaction).length > 0 ? 'proposed' : 'pending';
    return this.store.addTransaction(transaction, status, (submissions) => {
      if (status === 'pending' && submissions.filter(isUnresolved).length >= MAX_PENDING_COUNT) {
        throw new Error(`${MAX_PENDING_COUNT} transactions are already pending`);
      }
      return isAllowed(submissions);
    });
  }

  /** Looks up the outcome of each proposal after the block of `height`. */
  #resolveProposals(height: number): void {
    for (const proposal of this.proposals.peek()) {
      const { id, transaction } = proposal;
      if (this.#proposalLookups.has(id)) continue;
      this.#proposalLookups.add(id);
      void this.#resolveProposal(proposal, transaction.body.expiry < height)
        .then(() => waitForDelay(LOOKUP_INTERVAL_MS))
        .finally(() => this.#proposalLookups.delete(id));
    }
  }

  /** Another party may have sent the proposal, at the visitor's cost. Only a proof of its expiry deletes it. */
  async #resolveProposal(
    { id, transaction: { body } }: Submission,
    isPastExpiry: boolean,
  ): Promise<void> {
    const { client } = this.monitor;
    const receipt = await client.getReceipt(id, { expiry: body.expiry }).catch(() => undefined);
    if (!receipt && !isPastExpiry) return;
    const isExpired =
      !receipt &&
      (await client.verifyExpiry(body, { signedChainId: client.chainId }).then(
        () => true,
        () => false,
      ));
    await this.store.updateSubmission(id, (submission) => {
      if (submission.outcome.status !== 'proposed') return submission;
      if (receipt) return { ...submission, outcome: convertReceipt(receipt), isDismissed: false };
      return isExpired ? undefined : { ...submission, outcome: { status: 'presumed_applied' } };
    });
  }

  #adoptSubmissions(): void {
    for (const submission of this.store.submissions.peek().filter(isUnresolved)) {
      if (!this.#trackedIds.has(submission.id)) void this.sendSubmission(submission);
    }
  }
}

/** A player who has seen the result of a play buys the next one on purpose. */
function isFinishedPlay({ transaction, outcome }: Submission): boolean {
  return transaction.body.operation.type === 'play' && outcome.status === 'applied';
}

/** A submission without an outcome may have executed, so its repeat still needs confirmation. */
function markDismissed(submission: Submission): Submission {
  const outcome = isOutstanding(submission)
    ? { status: 'presumed_applied' as const }
    : submission.outcome;
  return { ...submission, outcome, isDismissed: true };
}

/** A send that starts after the expiry meets no refusal, so the cause comes from an earlier one. */
function keepCause(outcome: SendOutcome, previous: Submission['outcome']): SendOutcome {
  if (outcome.status !== 'expired' || !('cause' in previous)) return outcome;
  return { cause: previous.cause, ...outcome };
}
