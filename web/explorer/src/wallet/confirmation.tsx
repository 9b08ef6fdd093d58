import { describeBody, findListing, type Quote, type Transaction } from '@dervanta/sdk';
import { signal } from '@preact/signals';
import type { ComponentChildren } from 'preact';
import { useEffect, useRef } from 'preact/hooks';

import { useQuery } from '../chain/use-query.js';
import { Notice } from '../components/status.js';
import { StepList } from '../components/step-list.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { describePrediction } from '../text/failures.js';
import { formatAmount } from '../text/market.js';
import { Cost } from './cost.js';
import type { SeenRecords } from './versions.js';

export interface ConfirmationProps {
  /** The unsigned transaction. */
  draft: Transaction;
  records: SeenRecords;
  account: number;
  quote: Quote;
  /** Whether an equal transaction has executed or still may. */
  isRepeat: boolean;
  /**
   * Returns what else the visitor must know before confirming. Each render calls it, so that its text
   * follows the signals that it reads, such as the decimals of an asset.
   */
  renderDetails?: (() => ComponentChildren) | undefined;
  confirmLabel?: string | undefined;
  resolveAnswer: (isConfirmed: boolean) => void;
}

/** The draft of a confirmation that lost its form when the page's record changed. */
export const interruptedDraft = signal<Transaction | undefined>(undefined);

export function RepeatNotice() {
  return (
    <Notice tone="warning" title="You already sent this">
      <p>Another transaction would execute in addition to the first.</p>
    </Notice>
  );
}

/** Returns why `draft` would fail in the newest verified state, as a sentence. */
export function useFailureMessage(draft: Transaction): string | undefined {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.predictFailure(draft, { signal }), [draft], 'live');
  return query.status === 'ready' ? query.value && describePrediction(query.value) : undefined;
}

/** Shows what a transaction does and costs, before it is signed. It offers none that would fail. */
export function Confirmation({
  draft,
  records,
  account,
  quote,
  isRepeat,
  renderDetails,
  confirmLabel = 'Confirm',
  resolveAnswer,
}: ConfirmationProps) {
  const element = useRef<HTMLDivElement>(null);
  // The container takes the focus, so a repeated Enter confirms nothing.
  useEffect(() => element.current?.focus(), []);
  const description = describeBody(draft.body);
  const failureMessage = useFailureMessage(draft);
  return (
    <div
      ref={element}
      class="confirmation decision stack"
      role="group"
      aria-label="Confirmation"
      tabIndex={-1}
    >
      <strong>Check before you sign</strong>
      {isRepeat && <RepeatNotice />}
      <StepList steps={description.steps} />
      {records.items.map(({ id, value }) => {
        const listing = findListing(value);
        return (
          listing && (
            <p class="small">
              This ends the listing of <IndexLink kind="item" index={id} /> for{' '}
              {formatAmount(listing.asset, listing.price)}.
            </p>
          )
        );
      })}
      {renderDetails?.()}
      <Cost description={description} account={account} quote={quote} />
      {failureMessage !== undefined && (
        <div role="alert">
          <Notice tone="warning" title="This would fail now">
            <p>{failureMessage} Nothing was sent.</p>
          </Notice>
        </div>
      )}
      <p class="row">
        <button onClick={() => resolveAnswer(false)}>Cancel</button>
        {/* The second click of a double click was aimed at something else. */}
        {failureMessage === undefined && (
          <button
            class="primary"
            onClick={({ detail: clickCount }) => clickCount < 2 && resolveAnswer(true)}
          >
            {isRepeat ? 'Repeat it' : confirmLabel}
          </button>
        )}
      </p>
    </div>
  );
}
