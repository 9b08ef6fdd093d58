import { describeBody, type Quote, type TransactionBody } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useEffect, useRef } from 'preact/hooks';

import { Notice } from '../components/status.js';
import { StepList } from '../components/step-list.js';
import { Cost } from './cost.js';

export interface ConfirmationProps {
  body: TransactionBody;
  account: number;
  quote: Quote;
  /** Whether an equal transaction has executed or still may. */
  isRepeat: boolean;
  /** What else the visitor must know before confirming. */
  details?: ComponentChildren;
  confirmLabel?: string | undefined;
  resolveAnswer: (isConfirmed: boolean) => void;
}

export function RepeatNotice() {
  return (
    <Notice tone="warning" title="You already sent this">
      <p>Another transaction would execute in addition to the first.</p>
    </Notice>
  );
}

/** Shows what a transaction does and costs, before it is signed. */
export function Confirmation({
  body,
  account,
  quote,
  isRepeat,
  details,
  confirmLabel = 'Confirm',
  resolveAnswer,
}: ConfirmationProps) {
  const element = useRef<HTMLDivElement>(null);
  // The container takes the focus, so a repeated Enter confirms nothing.
  useEffect(() => element.current?.focus(), []);
  const description = describeBody(body);
  return (
    <div
      ref={element}
      class="confirmation stack"
      role="group"
      aria-label="Confirmation"
      tabIndex={-1}
    >
      <strong>Check before you sign</strong>
      {isRepeat && <RepeatNotice />}
      <StepList steps={description.steps} />
      {details}
      <Cost description={description} account={account} quote={quote} />
      <p class="row">
        <button onClick={() => resolveAnswer(false)}>Cancel</button>
        {/* The second click of a double click was aimed at something else. */}
        <button
          class="primary"
          onClick={({ detail: clickCount }) => clickCount < 2 && resolveAnswer(true)}
        >
          {isRepeat ? 'Repeat it' : confirmLabel}
        </button>
      </p>
    </div>
  );
}
