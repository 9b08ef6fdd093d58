/**
 * Executes each job exactly once, across crashes.
 *
 * The ledger executes a transaction at most once, however often it arrives. So the outbox stores a
 * job's transaction before it sends it, and replaces it only when it is proven to have had no effect.
 */

import {
  type Client,
  type Created,
  formatTransaction,
  parseTransaction,
  RefusalError,
  type SendResult,
  type Transaction,
} from '@dervanta/sdk';
import type { Store } from './store.js';

export interface Job {
  /** Identifies the job across restarts. */
  key: string;
  signTransaction: () => Promise<Transaction>;
}

/** The effect of a job's transaction. */
export interface Receipt {
  chainId: string;
  id: string;
  height: number;
  created: Created;
}

/** A job has had no effect, and its transaction fails or would fail with `code`. */
export class JobError extends Error {
  constructor(
    key: string,
    readonly code: string,
    detail = code,
  ) {
    super(`${key} failed: ${detail}`);
  }
}

/** The failures that a new transaction for the same job may not have. */
const TRANSIENT_FAILURES = ['fee_below_price', 'block_limit_exceeded', 'close_time_passed'];

export class Outbox {
  constructor(
    private readonly client: Client,
    private readonly store: Store,
  ) {}

  async executeJob(key: string, signTransaction: Job['signTransaction']): Promise<Receipt> {
    await this.executeJobs([{ key, signTransaction }]);
    return this.getReceipt(key);
  }

  /** Returns once each of `jobs` is applied. If some fail, it completes the others and then throws. */
  async executeJobs(jobs: Job[]): Promise<void> {
    const errors = new Map<string, JobError>();
    for (;;) {
      const openJobs = jobs.filter(
        ({ key }) => !this.store.getValue(`receipt/${key}`) && !errors.has(key),
      );
      if (openJobs.length === 0) break;
      const transactions = new Map<string, Transaction>();
      await Promise.all(
        openJobs.map(async (job) => {
          const result = await this.#loadOrSignTransaction(job);
          if (result instanceof JobError) errors.set(job.key, result);
          else transactions.set(job.key, result);
        }),
      );
      this.store.putEntries(
        [...transactions].map(([key, transaction]) => [
          `transaction/${key}`,
          formatTransaction(this.client.chainId, transaction),
        ]),
      );
      const results = await this.client.sendTransactions([...transactions.values()], {
        signedChainId: this.client.chainId,
      });
      this.#recordResults(zipLists([...transactions.keys()], results), errors);
    }
    for (const error of errors.values()) throw error;
  }

  /** Returns whether a transaction has ever been stored for the job `key`. */
  hasJob(key: string): boolean {
    return this.store.getValue(`transaction/${key}`) !== undefined;
  }

  getReceipt(key: string): Receipt {
    const text = this.store.getValue(`receipt/${key}`);
    if (!text) throw new Error(`job ${key} is not applied`);
    return JSON.parse(text) as Receipt;
  }

  /**
   * Only a replacement is checked, so that a job that nodes refuse is not signed again for ever. A
   * stored transaction may fail the check because it has executed.
   */
  async #loadOrSignTransaction({ key, signTransaction }: Job): Promise<Transaction | JobError> {
    const text = this.store.getValue(`transaction/${key}`);
    if (text) return parseTransaction(this.client.chainId, text);
    const transaction = await signTransaction().catch((error: unknown) => {
      if (error instanceof RefusalError) return new JobError(key, error.refusalCode, error.message);
      throw error;
    });
    if (text === undefined || transaction instanceof JobError) return transaction;
    const failure = await this.client.predictFailure(transaction);
    return failure ? new JobError(key, failure.code, failure.message) : transaction;
  }

  #recordResults(results: [key: string, SendResult][], errors: Map<string, JobError>): void {
    const entries: [string, string][] = [['height', String(this.client.highestHeight)]];
    for (const [key, result] of results) {
      if (result.status === 'applied') {
        const { id, chainId, height, created } = result;
        entries.push([`receipt/${key}`, JSON.stringify({ id, chainId, height, created })]);
      }
      // An `unknown` transaction is sent again. Any other is proven to have had no effect.
      else if (result.status !== 'unknown') entries.push([`transaction/${key}`, '']);
      if (result.status === 'failed' && !TRANSIENT_FAILURES.includes(result.failure)) {
        errors.set(key, new JobError(key, result.failure));
      } else if (result.status === 'refused') {
        errors.set(key, new JobError(key, result.error.code, result.error.message));
      }
    }
    this.store.putEntries(entries);
  }
}

function zipLists<Left, Right>(left: Left[], right: Right[]): [Left, Right][] {
  return left.map((element, index) => [element, right[index] as Right]);
}
