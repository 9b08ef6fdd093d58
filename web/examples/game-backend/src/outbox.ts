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
  id: string;
  height: number;
  created: Created;
}

/** A job's transaction failed or was refused. */
export class JobError extends Error {}

export class Outbox {
  constructor(
    private readonly client: Client,
    private readonly store: Store,
  ) {}

  async executeJob(key: string, signTransaction: Job['signTransaction']): Promise<Receipt> {
    await this.executeJobs([{ key, signTransaction }]);
    return this.getReceipt(key);
  }

  /** Returns once each of `jobs` is applied. */
  async executeJobs(jobs: Job[]): Promise<void> {
    for (;;) {
      const openJobs = jobs.filter(({ key }) => !this.store.getValue(`receipt/${key}`));
      if (openJobs.length === 0) return;
      const transactions = await Promise.all(
        openJobs.map((job) => this.#loadOrSignTransaction(job)),
      );
      this.store.putEntries(
        zipLists(openJobs, transactions).map(([{ key }, transaction]) => [
          `transaction/${key}`,
          formatTransaction(this.client.chainId, transaction),
        ]),
      );
      this.#recordResults(zipLists(openJobs, await this.client.sendTransactions(transactions)));
    }
  }

  getReceipt(key: string): Receipt {
    const text = this.store.getValue(`receipt/${key}`);
    if (!text) throw new Error(`job ${key} is not applied`);
    return JSON.parse(text) as Receipt;
  }

  async #loadOrSignTransaction(job: Job): Promise<Transaction> {
    const text = this.store.getValue(`transaction/${job.key}`);
    return text ? parseTransaction(this.client.chainId, text) : job.signTransaction();
  }

  /** An `unknown` result changes nothing, so the same transaction is sent again. */
  #recordResults(results: [Job, SendResult][]): void {
    const entries: [string, string][] = [];
    const errors: string[] = [];
    for (const [{ key }, result] of results) {
      if (result.status === 'applied') {
        const { id, height, created } = result;
        entries.push([`receipt/${key}`, JSON.stringify({ id, height, created })]);
      } else if (needsNewTransaction(result)) entries.push([`transaction/${key}`, '']);
      else if (result.status === 'failed') errors.push(`${key} failed: ${result.failure}`);
      else if (result.status === 'refused')
        errors.push(`${key} is refused: ${result.error.message}`);
    }
    this.store.putEntries(entries);
    if (errors.length > 0) throw new JobError(errors[0]);
  }
}

/** Returns whether the transaction can never apply, although a new one may. */
function needsNewTransaction(result: SendResult): boolean {
  if (result.status !== 'failed') return result.status === 'expired';
  return result.failure === 'fee_below_price' || result.failure === 'block_limit_exceeded';
}

function zipLists<Left, Right>(left: Left[], right: Right[]): [Left, Right][] {
  return left.map((element, index) => [element, right[index] as Right]);
}
