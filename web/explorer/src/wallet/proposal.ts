/** Transactions that pass between their signers, and what the explorer signs for another party. */

import {
  type BodyDescription,
  describeBody,
  encodeTransaction,
  type Hex,
  listMissingSigners,
  type SignerId,
  type StepOperation,
  type Transaction,
} from '@dervanta/sdk';

/** Time that the other parties have to sign. */
export const PROPOSAL_VALIDITY_MS = 3_600_000;

export const TAKEOVER_REASON = 'It would give somebody else control of your account.';

/** The operations whose whole effect the page shows: in their summaries, and in the net result. */
const TRADE_OPERATIONS: StepOperation['type'][] = [
  'transfer',
  'transfer_asset',
  'transfer_item',
  'list_item',
  'cancel_listing',
  'buy_item',
  'buy_tickets',
];

/**
 * Returns the path of the page that shows and signs `transaction`. Its bytes do not name their chain,
 * so the path does, unless `chainId` is unknown.
 */
export function getProposalPath(transaction: Transaction, chainId: Hex | undefined): string {
  const parameters = {
    ...(chainId !== undefined && { chain: chainId }),
    // A truncated link must fail to decode instead of losing `chain`, so this parameter is last.
    transaction: encodeTransaction(transaction),
  };
  return `/sign?${String(new URLSearchParams(parameters))}`;
}

export function listOwnOperations({ steps }: BodyDescription, account: number): StepOperation[] {
  return steps
    .filter(({ signer }) => signer.type === 'account' && signer.id === account)
    .map(({ operation }) => operation);
}

/** Returns whether `transaction` has the signature of an account, or of a key by itself. */
export function hasSigned(transaction: Transaction, party: number | Hex): boolean {
  const isParty = (signer: SignerId) =>
    (signer.type === 'account' ? signer.id : signer.publicKey) === party;
  return (
    describeBody(transaction.body).signers.some(isParty) &&
    !listMissingSigners(transaction).some(isParty)
  );
}

/** Returns why `account`, or its key by itself, must not sign what another party has composed. */
export function findRefusalReason(
  description: BodyDescription,
  account: number,
  role: 'account' | 'key',
): string | undefined {
  if (role === 'key') {
    const isAdmission = description.steps.every(
      ({ operation }) => operation.type === 'buy_tickets',
    );
    return isAdmission
      ? undefined
      : 'It asks your key to approve something other than a ticket purchase.';
  }
  if (
    description.preconditions.some((entry) => entry.type === 'channel' && entry.account === account)
  )
    return 'It uses up a number of one of your payment channels.';
  for (const operation of listOwnOperations(description, account)) {
    if (description.scopedKey)
      return 'It needs the signature of a scoped key, not that of your own.';
    if (operation.type === 'change_key' || operation.type === 'set_recovery_key') {
      return TAKEOVER_REASON;
    }
    if (!TRADE_OPERATIONS.includes(operation.type))
      return 'It does something in your name that is not a trade.';
    if (operation.type === 'buy_tickets' && operation.total === undefined) {
      return 'It buys tickets in your name without stating their total price.';
    }
  }
  return undefined;
}

/** Returns an item whose cancellation by `account` makes the transaction fail in every later state. */
export function findWithdrawalItem(
  description: BodyDescription,
  account: number,
): number | undefined {
  const items = description.preconditions.flatMap((entry) =>
    entry.type === 'item' ? entry.item : [],
  );
  const ownOperations = listOwnOperations(description, account);
  return items.find((item) => {
    const { operation } =
      description.steps.find(({ operation }) => 'item' in operation && operation.item === item) ??
      {};
    return operation && operation.type !== 'buy_item' && ownOperations.includes(operation);
  });
}
