import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';
import { sanitizeMessage } from '../text/sanitize.js';
import { Notice } from './status.js';
import { RelativeTime } from './values.js';

/** Says why the verified state does not advance. It is empty while it does. */
export function ChainNotice() {
  const health = useExplorer().monitor.health.value;
  return (
    <section class="chain-notice container" aria-label="Network status" aria-live="polite">
      {health.type === 'paused' && (
        <Notice tone="warning" title="The chain is paused">
          <p>
            Everything final is safe. Transactions and draws wait until the chain resumes.{' '}
            <StateAge />
          </p>
          <p class="small">A node reports: {sanitizeMessage(health.diagnosis.message)}</p>
        </Notice>
      )}
      {health.type === 'lagging' && (
        <Notice tone="warning" title="The node is behind">
          <p>
            No node of this site has a recent block, so the data may be out of date. <StateAge />
          </p>
          <p class="small">
            {health.diagnosis.state === 'running'
              ? 'A node reports that it is up to date. If this notice stays, check the clock of your device.'
              : `A node reports: ${sanitizeMessage(health.diagnosis.message)}`}
          </p>
        </Notice>
      )}
      {health.type === 'unreachable' && (
        <Notice tone="danger" title="No node answers">
          <p>
            Check your connection. The page reconnects by itself. <StateAge />
          </p>
        </Notice>
      )}
    </section>
  );
}

function StateAge() {
  const statement = useExplorer().monitor.state.value?.certificate.statement;
  if (!statement) return null;
  // A screen reader must not announce each tick of the clock.
  return (
    <span aria-live="off">
      The last verified block is {formatNumber(statement.height)}, from{' '}
      <RelativeTime timestampMs={statement.timestampMs} />.
    </span>
  );
}
