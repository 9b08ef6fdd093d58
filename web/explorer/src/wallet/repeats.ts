/** What makes one transaction the repeat of another. */

import {
  decodeTransaction,
  describeBody,
  encodeTransaction,
  type StepOperation,
  type Transaction,
} from '@dervanta/sdk';

import { listOwnOperations } from './proposal.js';
import { formatValue } from './submission-store.js';

/** A form derives these fields from the time and the state, so its repeat has other values. */
const DERIVED_FIELDS = ['closeTimeMs', 'expiryTimeMs', 'minStock', 'version'];

/** Returns the requests of `account` in `transaction`. A repeat shares one of them. */
export function listRequests(transaction: Transaction, account: number): string[] {
  // Decoding puts the fields in one order.
  const description = describeBody(decodeTransaction(encodeTransaction(transaction)).body);
  const operations = listOwnOperations(description, account);
  if (operations.length === 0) {
    const { steps } = description;
    return [formatValue(steps.map((step) => [step.signer, formatRequest(step.operation)]))];
  }
  return operations.filter((operation) => !('item' in operation)).map(formatRequest);
}

function formatRequest(operation: StepOperation): string {
  return formatValue(Object.entries(operation).filter(([key]) => !DERIVED_FIELDS.includes(key)));
}
