import {
  type Client,
  computeTransactionId,
  type Hex,
  type SendOutcome,
  type Transaction,
} from '@dervanta/sdk';
import { signal } from '@preact/signals';

import { waitForDelay } from '../timing.js';

const MAX_PENDING_COUNT = 16;
/** One attempt lasts this many round intervals, and at least `MIN_TIMEOUT_MS`. */
const TIMEOUT_ROUND_COUNT = 6;
const MIN_TIMEOUT_MS = 10_000;
const RESEND_DELAY_MS = 1000;

/** A signed transaction. It is `unknown` once an attempt has timed out, and is then sent again. */
export interface Submission {
  id: Hex;
  transaction: Transaction;
  outcome: SendOutcome | { status: 'pending' };
}

function isUnresolved({ outcome }: Submission): boolean {
  return outcome.status === 'pending' || outcome.status === 'unknown';
}

/**
 * Sends signed transactions until each has an outcome. It never signs, because a second signature
 * could execute as well. Unresolved transactions survive a reload in `sessionStorage`.
 */
export class Outbox {
  /** The unresolved submissions, and those that resolved after the last one was added. */
  readonly submissions = signal<Submission[]>([]);
  readonly #storageKey: string;

  constructor(
    private readonly client: Client,
    private readonly onOutcome: () => Promise<void>,
  ) {
    this.#storageKey = `dervanta/outbox/v1/${client.chainId}`;
    for (const transaction of parseTransactions(sessionStorage.getItem(this.#storageKey) ?? '[]')) {
      void this.#trackTransaction(transaction, true);
    }
  }

  /** Returns the outcome of `transaction`, which is `unknown` only if the visitor dismisses it. */
  async sendTransaction(transaction: Transaction): Promise<SendOutcome> {
    if (this.submissions.peek().filter(isUnresolved).length >= MAX_PENDING_COUNT) {
      throw new Error(`${MAX_PENDING_COUNT} transactions are already pending`);
    }
    return this.#trackTransaction(transaction, false);
  }

  /** Removes the submission `id`, and stops sending it. */
  dismissSubmission(id: Hex): void {
    this.#storeSubmissions(this.submissions.peek().filter((submission) => submission.id !== id));
  }

  async #trackTransaction(transaction: Transaction, isResend: boolean): Promise<SendOutcome> {
    const id = computeTransactionId(this.client.chainId, transaction.body);
    const unresolved = this.submissions.peek().filter(isUnresolved);
    this.#storeSubmissions([...unresolved, { id, transaction, outcome: { status: 'pending' } }]);
    const { roundIntervalMs } = this.client.genesis.parameters;
    const timeoutMs = Math.max(TIMEOUT_ROUND_COUNT * roundIntervalMs, MIN_TIMEOUT_MS);
    for (; this.submissions.peek().some((submission) => submission.id === id); isResend = true) {
      const result = await this.client.sendTransaction(transaction, { timeoutMs });
      // A node may hold the transaction from an earlier attempt, so a later refusal decides nothing.
      const outcome: SendOutcome =
        isResend && result.status === 'refused' ? { status: 'unknown' } : result;
      this.#storeSubmissions(
        this.submissions
          .peek()
          .map((submission) => (submission.id === id ? { ...submission, outcome } : submission)),
      );
      if (outcome.status !== 'unknown') {
        await this.onOutcome();
        return outcome;
      }
      await waitForDelay(RESEND_DELAY_MS);
    }
    return { status: 'unknown' };
  }

  #storeSubmissions(submissions: Submission[]): void {
    const transactions = submissions.filter(isUnresolved).map(({ transaction }) => transaction);
    sessionStorage.setItem(this.#storageKey, formatTransactions(transactions));
    this.submissions.value = submissions;
  }
}

/** JSON has no `bigint`, so each one becomes `{"bigint": digits}`. */
function formatTransactions(transactions: Transaction[]): string {
  return JSON.stringify(transactions, (_, value: unknown) =>
    typeof value === 'bigint' ? { bigint: String(value) } : value,
  );
}

function parseTransactions(text: string): Transaction[] {
  return JSON.parse(text, (_, value: unknown) => {
    const isBigint = typeof value === 'object' && value !== null && 'bigint' in value;
    return isBigint ? BigInt(String(value.bigint)) : value;
  }) as Transaction[];
}
