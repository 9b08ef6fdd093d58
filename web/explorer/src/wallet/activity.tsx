import { type ApiError, describeBody, type Hex, type Transaction } from '@dervanta/sdk';
import { useEffect } from 'preact/hooks';

import { Disclosure } from '../components/form.js';
import { Icon } from '../components/icon.js';
import { BodySummary, OutcomeDetail } from '../components/operation.js';
import { PreviousOutcome } from '../components/previous-outcome.js';
import { Notice, type Tone, TrustBadge } from '../components/status.js';
import { HexValue, IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins } from '../text/format.js';
import { interruptedDraft, useFailureMessage } from './confirmation.js';
import type { Outbox } from './outbox.js';
import { isUnresolved, type Submission, type SubmissionStore } from './submission-store.js';

const APPEARANCE_BY_STATUS: Record<Submission['outcome']['status'], { tone: Tone; title: string }> =
  {
    proposed: { tone: 'neutral', title: 'Signed' },
    presumed_applied: { tone: 'neutral', title: 'Signed' },
    pending: { tone: 'info', title: 'Pending' },
    unknown: { tone: 'warning', title: 'No receipt yet' },
    applied: { tone: 'success', title: 'Final' },
    failed: { tone: 'danger', title: 'Failed' },
    expired: { tone: 'warning', title: 'Expired' },
    refused: { tone: 'danger', title: 'Refused' },
  };

const REASON_BY_REFUSAL = new Map([
  ['insufficient_fee', 'the balance does not cover the fee'],
  ['fee_too_low', 'prices have risen above its maximum fee'],
  ['draw_closed', 'ticket sales have ended'],
  ['unknown_sender', 'your account does not exist'],
  ['invalid_signature', 'a signature is invalid, or an account has another key'],
]);

/** The progress of the visitor's transactions, on every page. Following a link dismisses the applied ones. */
export function Activity({ outbox }: { outbox: Outbox }) {
  useEffect(() => {
    // A change of the path would not do, since a creation opens the new record by itself.
    const dismissOnLink = ({ target }: MouseEvent) => {
      if (target instanceof Element && target.closest('a[href]:not([download])'))
        void outbox.dismissAppliedSubmissions();
    };
    document.addEventListener('click', dismissOnLink);
    return () => document.removeEventListener('click', dismissOnLink);
  }, [outbox]);
  return (
    <aside class="activity container" aria-label="Your transactions">
      <ul class="stack narrow" aria-live="polite">
        {interruptedDraft.value && (
          <li>
            <InterruptionNotice draft={interruptedDraft.value} />
          </li>
        )}
        {outbox.orphanedSubmissions.value.map((submission) => (
          <li key={submission.id}>
            <OrphanedNotice {...submission} outbox={outbox} />
          </li>
        ))}
        {outbox.visibleSubmissions.value.map((submission) => {
          const { id, transaction, outcome } = submission;
          const canExecute = outbox.canExecute(submission);
          const closeButton = !canExecute && (
            <DismissButton onDismiss={() => outbox.dismissSubmission(submission)} />
          );
          return (
            <li key={id}>
              <Notice {...APPEARANCE_BY_STATUS[outcome.status]} action={closeButton}>
                <BodySummary body={transaction.body} />
                <SubmissionDetail {...submission} canExecute={canExecute} />
              </Notice>
            </li>
          );
        })}
      </ul>
    </aside>
  );
}

/** The unresolved transactions in `store`, for the start-up page, which has no connection yet. */
export function StoredActivity({ store }: { store: SubmissionStore }) {
  return (
    <aside class="activity container" aria-label="Your transactions">
      <ul class="stack narrow">
        {store.submissions.value.filter(isUnresolved).map(({ id, transaction }) => (
          <li key={id}>
            <Notice {...APPEARANCE_BY_STATUS.unknown}>
              <BodySummary body={transaction.body} />
              <p>
                It may have executed, or may still execute, so do not send it again. Its outcome
                appears once a node answers.
              </p>
            </Notice>
          </li>
        ))}
      </ul>
    </aside>
  );
}

function OrphanedNotice({
  id,
  chainId,
  transaction: { body },
  outbox,
}: Submission & { chainId: Hex; outbox: Outbox }) {
  const action = <DismissButton onDismiss={() => outbox.dismissOrphanedSubmission(id)} />;
  return (
    <PreviousOutcome chainId={chainId} body={body} action={action}>
      <Notice tone="warning" title="Outcome unknown" action={action}>
        <BodySummary body={body} />
        <p>
          It may have executed before the relaunch, and cannot execute now. Look it up at an archive
          of the previous chain before you send it again.
        </p>
        <Disclosure title="Transaction ID, chain ID and expiry">
          <HexValue hex={id} label="transaction ID" />
          <HexValue hex={chainId} label="chain ID" />
          <p>Height {body.expiry}</p>
        </Disclosure>
      </Notice>
    </PreviousOutcome>
  );
}

function InterruptionNotice({ draft }: { draft: Transaction }) {
  const failureMessage = useFailureMessage(draft);
  return (
    <Notice
      tone="warning"
      title="Not sent"
      action={<DismissButton onDismiss={() => void (interruptedDraft.value = undefined)} />}
    >
      <BodySummary body={draft.body} />
      <p>The page changed before you confirmed. {failureMessage} It cost nothing.</p>
    </Notice>
  );
}

function DismissButton({ onDismiss }: { onDismiss: () => Promise<void> | void }) {
  return (
    <button class="quiet" aria-label="Dismiss" onClick={() => void onDismiss()}>
      <Icon name="cross" />
    </button>
  );
}

function RefusalReport({ cause }: { cause: ApiError | undefined }) {
  return cause && <>A node reports that {REASON_BY_REFUSAL.get(cause.code) ?? 'it is invalid'}. </>;
}

function SubmissionDetail({
  id,
  transaction,
  outcome,
  canExecute,
}: Submission & { canExecute: boolean }) {
  const { payer } = describeBody(transaction.body);
  const isPayer = payer === useExplorer().player?.account.value;
  switch (outcome.status) {
    case 'proposed':
      return <p>It needs another signature.</p>;
    case 'presumed_applied':
      return <p>Another party may have sent it.</p>;
    case 'pending':
      return <p>Waiting for a final block.</p>;
    case 'unknown':
      if (!canExecute)
        return (
          <p>
            It is past its expiry, but no node has proven whether it executed. Check your history
            before you send it again.
          </p>
        );
      return (
        <p>
          <RefusalReport cause={outcome.cause} />
          It may still execute, even if you close this page. The page keeps sending it, and it
          executes at most once.
        </p>
      );
    case 'expired':
      return (
        <p>
          <RefusalReport cause={outcome.cause} />
          It is proven that no block included it. It cost nothing, and you can try again.
        </p>
      );
    case 'refused':
      return <p>It is invalid, so it was not sent. It cost nothing.</p>;
    default:
      return (
        <>
          <p>
            <OutcomeDetail
              outcome={
                outcome.status === 'applied'
                  ? { type: 'applied', created: outcome.created }
                  : { type: 'failed', failure: outcome.failure }
              }
              operation={transaction.body.operation}
            />
            {outcome.status === 'failed' &&
              outcome.operationIndex !== null &&
              ` It failed at step ${outcome.operationIndex + 1}.`}
            {isPayer && typeof outcome.fee === 'bigint' && ` Fee: ${formatCoins(outcome.fee)}.`}
            {!isPayer && (
              <>
                {' '}
                The fee was paid by <IndexLink kind="address" index={payer} />.
              </>
            )}
          </p>
          <p>
            <a href={`/tx/${id}`}>Receipt</a> in <IndexLink kind="block" index={outcome.height} />{' '}
            <TrustBadge trust="verified" />
          </p>
        </>
      );
  }
}
