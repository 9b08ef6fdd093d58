import type { MarketOperation, StepOperation } from '@dervanta/sdk';

import { abbreviateHex, formatCount, formatNumber } from '../text/format.js';
import { describeGrant, describeListing, formatAmount } from '../text/market.js';
import { Name, RecordLink } from './values.js';

/** The market operations that have no plain counterpart. */
type Operation = Extract<
  StepOperation,
  { type: Exclude<MarketOperation['type'], 'list_item' | 'buy_item' | 'buy_tickets'> }
>;

export function MarketOperationSummary({ operation }: { operation: Operation }) {
  switch (operation.type) {
    case 'create_asset':
    case 'create_table':
      return (
        <>
          Create the {operation.type === 'create_asset' ? 'asset' : 'prize table'}{' '}
          <q>
            <Name name={operation.name} />
          </q>
        </>
      );
    case 'mint_asset':
      return (
        <>
          Mint {formatAmount(operation.asset, operation.amount)} for{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'transfer_asset':
      return (
        <>
          Send {formatAmount(operation.asset, operation.amount)} to{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'burn_asset':
      return <>Burn {formatAmount(operation.asset, operation.amount)}</>;
    case 'play':
      return (
        <>
          Buy {formatCount(operation.count, 'play')} of{' '}
          <RecordLink kind="table" index={operation.table} /> for{' '}
          {formatAmount(operation.asset, operation.total)}, with prizes for{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'close_table':
      return (
        <>
          Close <RecordLink kind="table" index={operation.table} />
        </>
      );
    case 'create_offer': {
      const { target, quantity } = operation;
      return (
        <>
          Offer to buy {target.type === 'collection' && `${formatCount(quantity, 'item')} of `}
          <RecordLink kind={target.type} index={target.id} />
          {quantity > 1 && ', each'} for {describeListing(operation)}
        </>
      );
    }
    case 'accept_offer':
      return (
        <>
          Sell <RecordLink kind="item" index={operation.item} /> to{' '}
          <RecordLink kind="offer" index={operation.offer} />, and receive{' '}
          {formatAmount(operation.asset, operation.proceeds)}
        </>
      );
    case 'cancel_offer':
      return (
        <>
          Cancel <RecordLink kind="offer" index={operation.offer} />
        </>
      );
    case 'create_grant':
      return (
        <>
          Let the key <code>{abbreviateHex(operation.publicKey)}</code> sign for the account.{' '}
          {describeGrant(operation)}
        </>
      );
    case 'revoke_grant':
      return <>Revoke grant {formatNumber(operation.grant)}</>;
    case 'revoke_all_grants':
      return <>Revoke all grants</>;
  }
}
