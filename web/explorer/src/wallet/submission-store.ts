import { computeTransactionId, type Hex, type SendOutcome, type Transaction } from '@dervanta/sdk';
import { signal } from '@preact/signals';

/**
 * A signed transaction. It is `unknown` once an attempt has timed out, and is then sent again. It is
 * `proposed` if another party must sign and send it.
 */
export interface Submission {
  id: Hex;
  /** Orders the submissions. */
  sequence: number;
  transaction: Transaction;
  outcome: SendOutcome | { status: 'pending' } | { status: 'proposed' };
  /** A dismissed submission is hidden, but a repeat of it still needs confirmation. */
  isDismissed: boolean;
}

export function isUnresolved({ outcome }: Submission): boolean {
  return outcome.status === 'pending' || outcome.status === 'unknown';
}

/**
 * The submissions of every tab, in `localStorage`. Each has its own key, so that two tabs cannot
 * overwrite each other's.
 */
export class SubmissionStore {
  /** The unresolved submissions, and those that resolved after the last one was added. */
  readonly submissions = signal<Submission[]>([]);
  readonly #keyPrefix: string;

  constructor(private readonly chainId: Hex) {
    this.#keyPrefix = `dervanta/outbox/v2/${chainId}/`;
    // Version 1 kept the unresolved transactions of each tab in its `sessionStorage`.
    const sessionKey = `dervanta/outbox/v1/${chainId}`;
    for (const transaction of parseValue(
      sessionStorage.getItem(sessionKey) ?? '[]',
    ) as Transaction[]) {
      this.addTransaction(transaction);
    }
    sessionStorage.removeItem(sessionKey);
    this.loadSubmissions();
    addEventListener('storage', () => this.loadSubmissions());
  }

  /** Reads and publishes the stored submissions. */
  loadSubmissions(): Submission[] {
    const submissions = Object.entries<string>(localStorage)
      .filter(([key]) => key.startsWith(this.#keyPrefix))
      .map(([, text]) => parseValue(text) as Submission)
      .sort((left, right) => left.sequence - right.sequence);
    this.submissions.value = submissions;
    return submissions;
  }

  /** Stores `transaction` as pending or proposed, and deletes the resolved submissions. */
  addTransaction(transaction: Transaction, status: 'pending' | 'proposed' = 'pending'): Submission {
    const submissions = this.loadSubmissions();
    for (const other of submissions) {
      if (!isUnresolved(other) && other.outcome.status !== 'proposed')
        localStorage.removeItem(this.#keyPrefix + other.id);
    }
    const submission: Submission = {
      id: computeTransactionId(this.chainId, transaction.body),
      sequence: (submissions.at(-1)?.sequence ?? 0) + 1,
      transaction,
      outcome: { status },
      isDismissed: status === 'proposed',
    };
    this.storeSubmission(submission);
    return submission;
  }

  findSubmission(id: Hex): Submission | undefined {
    return this.loadSubmissions().find((submission) => submission.id === id);
  }

  storeSubmission(submission: Submission): void {
    localStorage.setItem(this.#keyPrefix + submission.id, formatValue(submission));
    this.loadSubmissions();
  }

  deleteSubmission(id: Hex): void {
    localStorage.removeItem(this.#keyPrefix + id);
    this.loadSubmissions();
  }
}

/** JSON has no `bigint`, so each one becomes `{"bigint": digits}`. */
export function formatValue(root: unknown): string {
  return JSON.stringify(root, (_, value: unknown) =>
    typeof value === 'bigint' ? { bigint: String(value) } : value,
  );
}

function parseValue(text: string): unknown {
  return JSON.parse(text, (_, value: unknown) => {
    const isBigint = typeof value === 'object' && value !== null && 'bigint' in value;
    return isBigint ? BigInt(String(value.bigint)) : value;
  });
}
