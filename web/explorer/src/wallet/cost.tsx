import { type BodyDescription, computeEscrow, type Quote, type StepOperation } from '@dervanta/sdk';

import { Fact } from '../components/layout.js';
import { IndexLink } from '../components/values.js';
import { formatCoins } from '../text/format.js';
import { listOwnOperations } from './proposal.js';

/** Returns the coins that `operation` takes from its signer, without a fee. */
function getAmount(operation: StepOperation): bigint {
  switch (operation.type) {
    case 'create_account':
    case 'transfer':
      return operation.amount;
    case 'buy_item':
      return operation.price;
    case 'buy_tickets':
      // The explorer signs no purchase without a total.
      return operation.total ?? 0n;
    case 'create_draw':
      return computeEscrow(
        operation.prizes.filter((prize) => prize.type === 'coins'),
        operation.rules ?? [],
      );
    default:
      return 0n;
  }
}

interface CostProps {
  description: BodyDescription;
  account: number;
  quote: Pick<Quote, 'fee' | 'maxFee'>;
}

/** Everything that a transaction takes from the balance of `account`. */
export function Cost({ description, account, quote: { fee, maxFee } }: CostProps) {
  const operations = listOwnOperations(description, account);
  const amount = operations.reduce((sum, operation) => sum + getAmount(operation), 0n);
  const isPayer = description.payer === account;
  return (
    <dl class="facts cost">
      {amount > 0n && (
        <Fact label={operations[0]?.type === 'create_draw' ? 'Prizes' : 'Payment'}>
          {formatCoins(amount)}
        </Fact>
      )}
      <Fact label="Fee">
        {isPayer ? (
          <>
            {formatCoins(fee)}
            <p class="muted small">
              {maxFee > fee ? `at most ${formatCoins(maxFee)} if prices rise` : 'or less'}
            </p>
          </>
        ) : (
          <>
            Paid by <IndexLink kind="address" index={description.payer} />
          </>
        )}
      </Fact>
      <Fact label="Total">
        <strong>{formatCoins(amount + (isPayer ? fee : 0n))}</strong>
      </Fact>
    </dl>
  );
}
