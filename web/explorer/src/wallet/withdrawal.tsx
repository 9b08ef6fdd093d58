import { describeBody, type Transaction } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { formatCoins } from '../text/format.js';
import { ActionForm } from './action-form.js';
import { findWithdrawalItem } from './proposal.js';
import type { Submission } from './submission-store.js';

/** Returns whether one of `submissions` has cancelled an item while `transaction` could still take it. */
export function isWithdrawn(transaction: Transaction, submissions: Submission[]): boolean {
  const listVersions = ({ body }: Transaction, item: number) =>
    describeBody(body).preconditions.flatMap((entry) =>
      entry.type === 'item' && entry.item === item ? entry.versions : [],
    );
  return submissions.some(({ transaction: other, outcome }) => {
    const { operation } = other.body;
    if (outcome.status !== 'applied' || operation.type !== 'cancel_listing') return false;
    const acceptedVersions = listVersions(transaction, operation.item);
    return listVersions(other, operation.item).every((version) =>
      acceptedVersions.includes(version),
    );
  });
}

/** The withdrawal of a `transaction` that `account` has signed, and that another party could send. */
export function Withdrawal({
  transaction,
  account,
}: {
  transaction: Transaction;
  account: number;
}) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.predictFailure(transaction, { signal }), [], 'live');
  const description = describeBody(transaction.body);
  const item = findWithdrawalItem(description, account);
  const { maxFee = client.genesis.parameters.transactionFee } = transaction.body;
  const feeWarning =
    description.payer === account &&
    ` If somebody still sends it before its expiry, it fails, and you pay its fee of at most ${formatCoins(maxFee)}.`;
  if (item === undefined)
    return <p class="muted small">It takes none of your items, so only its expiry ends it.</p>;
  if (query.status === 'ready' && query.value?.code === 'version_conflict')
    return (
      <p class="muted small">
        An item has changed, so this offer can move nothing from now on.{feeWarning}
      </p>
    );
  return (
    <ActionForm
      submitLabel="Withdraw the offer"
      isPrimary={false}
      renderDetails={() => (
        <p class="small">
          Once this is final, no offer or listing that you have signed for the item can ever
          succeed.{feeWarning}
        </p>
      )}
      createOperation={() => ({ type: 'cancel_listing', item })}
    />
  );
}
