import {
  type AccountEffect,
  type BodyDescription,
  COIN,
  listEscrows,
  type Operation,
  type Quote,
} from '@dervanta/sdk';

import { Fact } from '../components/layout.js';
import { IndexLink } from '../components/values.js';
import { formatCoins, formatCount } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { listOwnOperations } from './proposal.js';

/** Returns the amounts that `operation` takes from its signer, without a fee. */
function listPayments(operation: Operation): { asset: number; amount: bigint }[] {
  const asset = 'asset' in operation ? operation.asset : COIN;
  switch (operation.type) {
    case 'create_account':
    case 'transfer':
    case 'transfer_asset':
    case 'burn_asset':
      return [{ asset, amount: operation.amount }];
    case 'buy_item':
      return [{ asset, amount: operation.price }];
    case 'buy_tickets':
    case 'play':
      // The explorer signs no purchase without a total.
      return [{ asset, amount: operation.total ?? 0n }];
    case 'create_offer':
      return [{ asset, amount: operation.price * BigInt(operation.quantity) }];
    case 'create_draw':
      return listEscrows(operation.prizes, operation.rules ?? []);
    case 'create_table':
      return operation.outcomes.flatMap(({ weight, prize }) =>
        operation.kind === 'series' && prize.type === 'amount'
          ? { asset: prize.asset, amount: prize.amount * BigInt(weight) }
          : [],
      );
    default:
      return [];
  }
}

/** Describes the items that a new series takes from its creator, and those that it reserves. */
function listItemPrizes(operation: Operation): string[] {
  if (operation.type !== 'create_table' || operation.kind !== 'series') return [];
  return Object.entries({ item: 'item', edition: 'new item' }).flatMap(([type, noun]) => {
    const count = operation.outcomes.reduce(
      (sum, { prize, weight }) => sum + (prize.type === type ? weight : 0),
      0,
    );
    return count > 0 ? formatCount(count, noun) : [];
  });
}

interface CostProps {
  description: BodyDescription;
  account: number;
  quote: Pick<Quote, 'fee' | 'maxFee'>;
  /** The net result, if the page shows that. The total then follows from it, and not from single steps. */
  effect?: AccountEffect;
}

/** Everything that a transaction takes from the balance of `account`. */
export function Cost({ description, account, quote: { fee, maxFee }, effect }: CostProps) {
  const operations = listOwnOperations(description, account);
  // A reference in place of an asset is not the coin, and `formatAmount` accepts it.
  const payments = effect
    ? [{ asset: COIN, amount: effect.coins }, ...effect.assets]
        .filter(({ amount }) => amount < 0n)
        .map(({ asset, amount }) => ({ asset, amount: -amount }))
    : (operations as Operation[]).flatMap(listPayments);
  const amount = payments.reduce(
    (sum, payment) => sum + (payment.asset === COIN ? payment.amount : 0n),
    0n,
  );
  const units = payments
    .filter(({ asset }) => asset !== COIN)
    .map((payment) => formatAmount(payment.asset, payment.amount))
    .concat((operations as Operation[]).flatMap(listItemPrizes));
  const paymentText = [...units, ...(amount > 0n ? [formatCoins(amount)] : [])].join(' and ');
  const isPayer = description.payer === account;
  return (
    <dl class="facts cost">
      {paymentText !== '' && !effect && (
        <Fact
          label={
            ['create_draw', 'create_table'].includes(operations[0]?.type ?? '')
              ? 'Prizes'
              : 'Payment'
          }
        >
          {paymentText}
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
        <strong>{[...units, formatCoins(amount + (isPayer ? fee : 0n))].join(' and ')}</strong>
      </Fact>
    </dl>
  );
}
