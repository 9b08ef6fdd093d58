import { computeTransactionId, type Hex, type SendOutcome, type Transaction } from '@dervanta/sdk';
import { computed } from '@preact/signals';

import { DurableStore, type Entries, listLocalEntries } from './durable-store.js';

/** Number of resolved submissions that are kept to detect repeats. */
const MAX_RETAINED_COUNT = 100;

/**
 * A signed transaction. It is `unknown` once an attempt has timed out, and is then sent again. It is
 * `proposed` if another party must sign and send it. After its expiry, a proposal is
 * `presumed_applied` unless a node has proven that it failed or expired. So is a submission that
 * was dismissed without an outcome.
 */
export interface Submission {
  id: Hex;
  /** Orders the submissions. */
  sequence: number;
  transaction: Transaction;
  outcome:
    SendOutcome | { status: 'pending' } | { status: 'proposed' } | { status: 'presumed_applied' };
  /** A dismissed submission is hidden, but a repeat of it still needs confirmation. */
  isDismissed: boolean;
}

export function isUnresolved({ outcome }: Submission): boolean {
  return outcome.status === 'pending' || outcome.status === 'unknown';
}

function isApplied({ outcome }: Submission): boolean {
  return outcome.status === 'applied' || outcome.status === 'presumed_applied';
}

/** Returns whether `submission` is unresolved or proposed. */
export function isOutstanding(submission: Submission): boolean {
  return isUnresolved(submission) || submission.outcome.status === 'proposed';
}

/** Returns whether `submission` has been applied, or still may be. */
export function mayBeApplied(submission: Submission): boolean {
  return isOutstanding(submission) || isApplied(submission);
}

/** The submissions of every tab, by ID. A write is on disk when it resolves. */
export class SubmissionStore {
  /** The outstanding and the newest applied submissions, and those that resolved after the last was added. */
  readonly submissions = computed(() => listSubmissions(this.store.entries.value));

  private constructor(
    readonly chainId: Hex,
    private readonly store: DurableStore,
  ) {}

  /** Moves the submissions of earlier releases out of `localStorage` and `sessionStorage`. */
  static async open(chainId: Hex): Promise<SubmissionStore> {
    const store = await DurableStore.open(`dervanta/outbox/${chainId}`);
    const oldEntries = listLocalEntries(`dervanta/outbox/v2/${chainId}/`);
    // Version 1 kept the unresolved transactions of each tab.
    const sessionKey = `dervanta/outbox/v1/${chainId}`;
    const oldTransactions = parseValue(sessionStorage.getItem(sessionKey) ?? '[]') as Transaction[];
    await store.updateEntries((entries) => {
      for (const [, text] of oldEntries) {
        const submission = parseValue(text) as Submission;
        // Those releases took a refusal by nodes for an outcome, so its notice may be false.
        submission.isDismissed ||= submission.outcome.status === 'refused';
        if (!entries.has(submission.id)) entries.set(submission.id, formatValue(submission));
      }
      for (const transaction of oldTransactions)
        insertTransaction(entries, chainId, transaction, 'pending');
    });
    for (const [key] of oldEntries) localStorage.removeItem(key);
    sessionStorage.removeItem(sessionKey);
    return new SubmissionStore(chainId, store);
  }

  /**
   * Stores `transaction`, and hides the resolved submissions. It stores nothing unless `isAllowed`
   * holds for the present ones, which no other tab can change meanwhile.
   */
  addTransaction(
    transaction: Transaction,
    status: 'pending' | 'proposed',
    isAllowed: (submissions: Submission[]) => boolean,
  ): Promise<Submission | undefined> {
    return this.store.updateEntries((entries) =>
      isAllowed(listSubmissions(entries))
        ? insertTransaction(entries, this.chainId, transaction, status)
        : undefined,
    );
  }

  /** Replaces the submission `id`, if it exists, by the result of `update`. `undefined` deletes it. */
  updateSubmission(
    id: Hex,
    update: (submission: Submission) => Submission | undefined,
  ): Promise<Submission | undefined> {
    return this.store.updateEntries((entries) => {
      const text = entries.get(id);
      const submission = text === undefined ? undefined : update(parseValue(text) as Submission);
      if (submission) entries.set(id, formatValue(submission));
      else entries.delete(id);
      return submission;
    });
  }
}

function listSubmissions(entries: ReadonlyMap<string, string>): Submission[] {
  return [...entries.values()]
    .map((text) => parseValue(text) as Submission)
    .sort((left, right) => left.sequence - right.sequence);
}

function insertTransaction(
  entries: Entries,
  chainId: Hex,
  transaction: Transaction,
  status: 'pending' | 'proposed',
): Submission {
  const submissions = listSubmissions(entries);
  const retainedSubmissions = submissions.filter(isApplied).slice(-MAX_RETAINED_COUNT);
  for (const other of submissions) {
    if (retainedSubmissions.includes(other))
      entries.set(other.id, formatValue({ ...other, isDismissed: true }));
    else if (!isOutstanding(other)) entries.delete(other.id);
  }
  const submission: Submission = {
    id: computeTransactionId(chainId, transaction.body),
    sequence: (submissions.at(-1)?.sequence ?? 0) + 1,
    transaction,
    outcome: { status },
    isDismissed: status === 'proposed',
  };
  entries.set(submission.id, formatValue(submission));
  return submission;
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
