import { describeBody, type Transaction } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { ActionForm } from './action-form.js';
import { findWithdrawalItem } from './proposal.js';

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
  const item = findWithdrawalItem(describeBody(transaction.body), account);
  if (item === undefined)
    return <p class="muted small">It takes none of your items, so only its expiry ends it.</p>;
  if (query.status === 'ready' && query.value?.code === 'version_conflict')
    return <p class="muted small">An item has changed, so nobody can send this offer any more.</p>;
  return (
    <ActionForm
      submitLabel="Withdraw the offer"
      isPrimary={false}
      details={
        <p class="small">
          Once this is final, no offer or listing that you have signed for the item can ever
          execute.
        </p>
      }
      createOperation={() => ({ type: 'cancel_listing', item })}
    />
  );
}
