import { Icon } from '../components/icon.js';
import { OperationSummary, OutcomeDetail } from '../components/operation.js';
import { Notice, type Tone, TrustBadge } from '../components/status.js';
import { IndexLink } from '../components/values.js';
import { sanitizeMessage } from '../text/sanitize.js';
import type { Outbox, Submission } from './outbox.js';

const APPEARANCE_BY_STATUS: Record<Submission['outcome']['status'], { tone: Tone; title: string }> =
  {
    pending: { tone: 'info', title: 'Pending' },
    unknown: { tone: 'warning', title: 'No receipt yet' },
    applied: { tone: 'success', title: 'Final' },
    failed: { tone: 'danger', title: 'Failed' },
    expired: { tone: 'warning', title: 'Expired' },
    refused: { tone: 'danger', title: 'Refused' },
  };

/** The progress of the visitor's transactions, which stays visible on every page. */
export function Activity({ outbox }: { outbox: Outbox }) {
  return (
    <aside class="activity container" aria-label="Your transactions">
      <ul class="stack narrow" aria-live="polite">
        {outbox.submissions.value.map((submission) => {
          const { id, transaction, outcome } = submission;
          const closeButton = outcome.status !== 'pending' && (
            <button class="quiet" aria-label="Dismiss" onClick={() => outbox.dismissSubmission(id)}>
              <Icon name="cross" />
            </button>
          );
          return (
            <li key={id}>
              <Notice {...APPEARANCE_BY_STATUS[outcome.status]} action={closeButton}>
                <p>
                  <OperationSummary operation={transaction.body.operation} />
                </p>
                <SubmissionDetail {...submission} />
              </Notice>
            </li>
          );
        })}
      </ul>
    </aside>
  );
}

function SubmissionDetail({ id, transaction, outcome }: Submission) {
  switch (outcome.status) {
    case 'pending':
      return <p>Waiting for a final block.</p>;
    case 'unknown':
      return (
        <p>
          The request timed out, and the transaction may still execute. The same signed transaction
          is being sent again, so you cannot pay twice.
        </p>
      );
    case 'expired':
      return <p>It is proven that no block included it. It cost nothing, and you can try again.</p>;
    case 'refused':
      return <p>The nodes report: {sanitizeMessage(outcome.error.message)}</p>;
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
          </p>
          <p>
            <a href={`/tx/${id}`}>Receipt</a> in <IndexLink kind="block" index={outcome.height} />{' '}
            <TrustBadge trust="verified" />
          </p>
        </>
      );
  }
}
