import {
  type BlockEntry,
  describeBody,
  type Failure,
  type Outcome,
  type StepOperation,
  type TransactionBody,
} from '@dervanta/sdk';

import {
  abbreviateHex,
  formatCoins,
  formatCount,
  formatIdentifier,
  formatNumber,
  formatTickets,
} from '../text/format.js';
import { describeListing } from '../text/market.js';
import { MarketOperationSummary } from './market-operation.js';
import { Badge } from './status.js';
import { IndexLink, Name, RecordLink, SignerLabel } from './values.js';

/** The failures of a player's operations. The others concern validators, and appear by name. */
const REASON_BY_FAILURE: Partial<Record<Failure, string>> = {
  insufficient_fee: 'The balance does not cover the fee',
  insufficient_balance: 'The balance is too low',
  unknown_account: 'The account does not exist',
  unknown_item: 'The item does not exist',
  unknown_draw: 'The draw does not exist',
  not_item_owner: 'The account that offers the item does not own it',
  item_not_listed: 'The item is not for sale',
  price_mismatch: 'The asking price has changed',
  draw_not_open: 'The draw is not open',
  sold_out: 'Too few tickets or plays remain',
  close_time_passed: 'The closing time has passed',
  not_draw_creator: 'The sender did not create the draw',
  draw_has_tickets: 'The draw has already sold a ticket',
  weak_public_key: 'The key is invalid, or the account replaced it within the last day',
  fee_below_price: 'The price of the block exceeded the maximum fee',
  stale_listing: 'A newer listing or cancellation of the item is already final',
  state_full: 'The ledger has no space for a new record',
  block_limit_exceeded: 'The block had reached its limit of such operations',
  recovery_key_required: 'The account’s recovery key has not signed since its last use',
  unknown_collection: 'The collection does not exist',
  not_collection_issuer: 'The sender is not the issuer of the collection',
  supply_cap_exceeded: 'The collection or asset would exceed its maximum supply',
  royalty_bypassed: 'An item with a royalty can be exchanged for coins only in a sale',
  admission_key_required: 'The promoter has not approved the purchase',
  account_limit_exceeded: 'The account would exceed the draw’s ticket limit',
  version_conflict: 'The record changed after this was signed',
  precondition_required: 'The transaction does not state the version of a record that it changes',
  channel_number_used: 'The channel has already applied this number',
  channel_number_early: 'The channel has not applied all lower numbers yet',
  key_change_limit_exceeded: 'The account has reached its daily limit of key changes',
  sales_suspended: 'The chain’s time is past the draw’s close, but is not confirmed yet',
  unknown_asset: 'The asset does not exist',
  not_asset_issuer: 'The sender is not the issuer of the asset',
  asset_mismatch: 'The price is in another asset',
  unknown_table: 'The prize table does not exist',
  table_not_open: 'The prize table is no longer open',
  not_table_creator: 'The sender did not create the prize table',
  stock_below_minimum: 'Fewer prizes remain than the player required',
  expiry_time_passed: 'The listing or offer has expired',
  commission_too_high: 'The royalty and the commission exceed the price',
  unknown_offer: 'The offer does not exist, or is filled or refunded',
  not_bidder: 'The sender did not create the offer',
  item_not_covered: 'The offer does not buy this item',
  unknown_grant: 'The sender has no such grant',
  grant_limit_exceeded: 'The account has the maximum number of grants',
  not_permitted: 'The grant does not permit this operation',
  budget_exceeded: 'The operation exceeds a budget of the grant',
};

/** Describes every step of `body`. One step of a trade alone would read like a gift. */
export function BodySummary({ body }: { body: TransactionBody }) {
  const { steps } = describeBody(body);
  return (
    <div class="stack narrow">
      {steps.map(({ signer, operation }) => (
        <p>
          <OperationSummary operation={operation} />
          {steps.length > 1 && (
            <span class="muted">
              , by <SignerLabel signer={signer} />
            </span>
          )}
        </p>
      ))}
    </div>
  );
}

/** Describes `operation` in one line. */
export function OperationSummary({ operation }: { operation: StepOperation }) {
  switch (operation.type) {
    case 'create_account':
      return <>Create an account with {formatCoins(operation.amount)}</>;
    case 'transfer':
      return (
        <>
          Send {formatCoins(operation.amount)} to{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'mint_item':
      return (
        <>
          Mint{' '}
          <q>
            <Name name={operation.name} />
          </q>
        </>
      );
    case 'transfer_item':
      return (
        <>
          Transfer <RecordLink kind="item" index={operation.item} /> to{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'list_item':
      return (
        <>
          List <RecordLink kind="item" index={operation.item} /> for {describeListing(operation)}
        </>
      );
    case 'cancel_listing':
      return (
        <>
          Cancel the listing of <RecordLink kind="item" index={operation.item} />
        </>
      );
    case 'burn_item':
      return (
        <>
          Burn <RecordLink kind="item" index={operation.item} />
        </>
      );
    case 'buy_item':
      return (
        <>
          Buy <RecordLink kind="item" index={operation.item} /> for {describeListing(operation)}
        </>
      );
    case 'create_draw':
      return (
        <>
          Create the draw{' '}
          <q>
            <Name name={operation.name} />
          </q>
        </>
      );
    case 'buy_tickets':
      return (
        <>
          Buy {formatCount(operation.ticketCount, 'ticket')} in{' '}
          <RecordLink kind="draw" index={operation.draw} />
        </>
      );
    case 'cancel_draw':
      return (
        <>
          Cancel <RecordLink kind="draw" index={operation.draw} />
        </>
      );
    case 'change_key':
      return (
        <>
          Change the account’s key to <code>{abbreviateHex(operation.publicKey)}</code>
        </>
      );
    case 'set_recovery_key':
      if (operation.recoveryKey === null) return <>Remove the recovery key</>;
      return (
        <>
          Set the recovery key to <code>{abbreviateHex(operation.recoveryKey)}</code>
        </>
      );
    case 'recover_account':
      return (
        <>
          Recover <RecordLink kind="address" index={operation.account} /> with the new key{' '}
          <code>{abbreviateHex(operation.publicKey)}</code>
        </>
      );
    case 'create_collection':
      return (
        <>
          Create the collection{' '}
          <q>
            <Name name={operation.name} />
          </q>
        </>
      );
    case 'mint_editions':
      return (
        <>
          Mint {formatCount(operation.count, 'item')} of{' '}
          <RecordLink kind="collection" index={operation.collection} /> for{' '}
          <RecordLink kind="address" index={operation.recipient} />
        </>
      );
    case 'bond':
      return <>Bond a validator</>;
    case 'exit':
      return (
        <>
          Request the exit of <IndexLink kind="validator" index={operation.validator} />
        </>
      );
    case 'withdraw':
      return (
        <>
          Withdraw the bond of <IndexLink kind="validator" index={operation.validator} />
        </>
      );
    case 'withdraw_income':
      return (
        <>
          Withdraw the income of <IndexLink kind="validator" index={operation.validator} />
        </>
      );
    case 'submit_evidence':
      return (
        <>
          Submit evidence against <IndexLink kind="validator" index={operation.offender} />
        </>
      );
    default:
      return <MarketOperationSummary operation={operation} />;
  }
}

/** Describes what a transaction created, or why it failed. `operation` adds the ticket count. */
export function OutcomeDetail({
  outcome,
  operation,
}: {
  outcome: Outcome;
  operation?: StepOperation;
}) {
  if (outcome.type === 'failed') {
    return (
      <>
        {REASON_BY_FAILURE[outcome.failure] ?? formatIdentifier(outcome.failure)}. Only the fee was
        charged.
      </>
    );
  }
  const { created } = outcome;
  switch (created.type) {
    case 'nothing':
      return <>Done.</>;
    case 'tickets':
      if (operation?.type !== 'buy_tickets')
        return <>Issued tickets from number {formatNumber(created.firstTicket)}.</>;
      return <>Issued {formatTickets(created.firstTicket, operation.ticketCount)}.</>;
    case 'validator':
      return (
        <>
          Created <IndexLink kind="validator" index={created.id} />.
        </>
      );
    case 'collection':
      return (
        <>
          Created <IndexLink kind="collection" index={created.id} />.
        </>
      );
    case 'items':
      return (
        <>
          Created items from <IndexLink kind="item" index={created.firstItem} />.
        </>
      );
    case 'grant':
      return <>{`Created ${created.type} ${formatNumber(created.id)}.`}</>;
    case 'plays':
      return <>Bought plays, which the next block settles.</>;
    default:
      return (
        <>
          Created{' '}
          <IndexLink
            kind={created.type === 'account' ? 'address' : created.type}
            index={created.id}
          />
          .
        </>
      );
  }
}

export function OutcomeBadge({ outcome }: { outcome: Outcome }) {
  return outcome.type === 'applied' ? (
    <Badge tone="info">Applied</Badge>
  ) : (
    <Badge tone="danger">Failed</Badge>
  );
}

/** One row of a list of transactions. */
export function TransactionRow({ entry }: { entry: BlockEntry }) {
  if (entry.kind === 'other')
    return (
      <li>
        <p>
          An entry in <IndexLink kind="block" index={entry.height} /> that this version of the site
          cannot show
        </p>
      </li>
    );
  return (
    <li>
      <div>
        <BodySummary body={entry} />
        <p class="muted small">
          <a href={`/tx/${entry.id}`}>
            <code>{abbreviateHex(entry.id)}</code>
          </a>{' '}
          from <IndexLink kind="address" index={entry.sender} /> in{' '}
          <IndexLink kind="block" index={entry.height} />
        </p>
      </div>
      <OutcomeBadge outcome={entry.outcome} />
    </li>
  );
}
