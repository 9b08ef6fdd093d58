import type { PauseReason } from '@dervanta/sdk';

import { useExplorer } from '../context.js';
import { formatDuration, formatNumber } from '../text/format.js';
import { FailureNotice } from './query-view.js';
import { Notice } from './status.js';
import { RelativeTime } from './values.js';

/** The page never shows a node's own text, which could ask the visitor for anything. */
const TEXT_BY_REASON: Record<PauseReason, string> = {
  beacon: 'the next beacon lacks signature shares',
  notarization: 'the next block lacks signature shares',
  proposal: 'no validator has proposed the next block',
  prepare: 'the next block lacks votes',
  commit: 'the next block lacks votes',
  skip: 'the next block lacks votes',
  block_download: 'they are waiting to download the next block',
  local_work: 'they are waiting for their disks or processors',
  checkpoint_required: 'their operators must confirm a long pause',
  lanes: 'new blocks take no transactions',
  other: 'they are waiting for a step that this explorer does not know',
};

/** Says why the verified state does not advance. It is empty while it does. */
export function ChainNotice() {
  const { monitor } = useExplorer();
  const error = monitor.trustFailure.value;
  return (
    <section class="chain-notice container" aria-label="Network status" aria-live="polite">
      {monitor.isChainReplaced.value ? (
        <Notice tone="warning" title="This site now serves another chain">
          <p>The data and the addresses on this page belong to the previous chain.</p>
          <p>
            <button onClick={() => location.reload()}>Reload the page</button>
          </p>
        </Notice>
      ) : error === undefined ? (
        <HealthNotice />
      ) : (
        <FailureNotice error={error} onRetry={() => location.reload()} />
      )}
    </section>
  );
}

function HealthNotice() {
  const { monitor } = useExplorer();
  const [health, clockLagMs] = [monitor.health.value, monitor.clockLagMs.value];
  return (
    <>
      {health.type === 'paused' && (
        <Notice tone="warning" title="The chain is paused">
          <p>
            Everything final is safe. Transactions and draws wait until the chain resumes.{' '}
            <StateAge />
          </p>
          {health.reason && (
            <p class="small">Most nodes report that {TEXT_BY_REASON[health.reason]}.</p>
          )}
        </Notice>
      )}
      {health.type === 'disconnected' && (
        <Notice tone="warning" title="The nodes reach no other node">
          <p>
            The chain cannot progress unless it runs without them, so transactions and draws wait.
            The data is the newest that they know. <StateAge />
          </p>
        </Notice>
      )}
      {health.type === 'lagging' && (
        <Notice tone="warning" title="The node is behind">
          <p>
            No node of this site has a recent block, so the data may be out of date. <StateAge />
          </p>
        </Notice>
      )}
      {health.type === 'false_answer' && (
        <Notice tone="danger" title="Verification failed">
          <p>
            A node sends data that contradicts the chain, and no node has proven a recent block.
            Your browser discards that data. <StateAge />
          </p>
        </Notice>
      )}
      {health.type === 'delayed' && (
        <Notice tone="warning" title="Check the clock of your device">
          <p>
            New blocks arrive, but they are old by your clock. Either that clock is ahead, or the
            nodes of this site are behind and the data is out of date.
          </p>
        </Notice>
      )}
      {clockLagMs !== undefined && (
        <Notice tone="warning" title="Check the clock of your device">
          <p>
            It is at least {formatDuration(clockLagMs)} behind the chain.{' '}
            {monitor.isTimeUncertain.value
              ? 'If your clock is right, the chain’s time has jumped by mistake, and can fall again.'
              : 'This site uses the chain’s time instead.'}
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
    </>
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
