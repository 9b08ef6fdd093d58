import {
  type BlockEntry,
  describeBody,
  type Outcome,
  type StepOperation,
  type TransactionBody,
} from '@dervanta/sdk';

import { describeFailure } from '../text/failures.js';
import {
  abbreviateHex,
  formatCoins,
  formatCount,
  formatNumber,
  formatTickets,
} from '../text/format.js';
import { describeListing } from '../text/market.js';
import { MarketOperationSummary } from './market-operation.js';
import { Badge } from './status.js';
import { IndexLink, Name, RecordLink, SignerLabel } from './values.js';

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
          Cancel any listing or signed swap of <RecordLink kind="item" index={operation.item} />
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
    return <>{describeFailure(outcome.failure)}. Only the fee was charged.</>;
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
