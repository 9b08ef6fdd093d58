import type { ComponentChildren } from 'preact';

import { classifyFailure, type FailureKind } from '../chain/failure.js';
import type { Query } from '../chain/use-query.js';
import { getErrorMessage } from '../text/sanitize.js';
import { LoadingState, Notice, type Tone } from './status.js';

/** Without `text`, the notice shows the error's own message. */
const APPEARANCE_BY_KIND: Record<FailureKind, { tone: Tone; title: string; text?: string }> = {
  absent: {
    tone: 'neutral',
    title: 'Does not exist',
    text: 'Your browser verified that the chain has no such record yet.',
  },
  unknown: {
    tone: 'neutral',
    title: 'Unknown',
    text: 'The nodes report that they have no record of this.',
  },
  not_final: {
    tone: 'neutral',
    title: 'Not final yet',
    text: 'The chain has not reached this height. The page updates when it does.',
  },
  pruned: {
    tone: 'neutral',
    title: 'Pruned',
    text: 'Every node of this site reports that it no longer keeps this. An archive node may have it.',
  },
  not_indexed: {
    tone: 'neutral',
    title: 'Not indexed',
    text: 'None of the nodes of this site keeps the index that this needs.',
  },
  trust_expired: {
    tone: 'danger',
    title: 'The trusted keys are too old',
    text: 'Check the date of your device, and reload the page. If this remains, the site supplies no current checkpoint.',
  },
  wrong_clock: {
    tone: 'danger',
    title: 'Check the clock of your device',
    text: 'It is over an hour behind the chain, so your browser cannot tell which keys are current. If your clock is right, the chain’s is wrong: try again later.',
  },
  unsupported: {
    tone: 'neutral',
    title: 'Not supported',
    text: 'The nodes report that this uses a feature that this version of the site cannot show.',
  },
  invalid_input: { tone: 'neutral', title: 'Invalid request' },
  false_answer: { tone: 'danger', title: 'Verification failed' },
  unavailable: {
    tone: 'warning',
    title: 'No usable answer',
    text: 'A node that may have this is unreachable or not ready. The page keeps trying.',
  },
};

export function FailureNotice({ error, onRetry }: { error: unknown; onRetry: () => void }) {
  const kind = classifyFailure(error);
  const { text, ...appearance } = APPEARANCE_BY_KIND[kind];
  return (
    <div role={kind === 'false_answer' ? 'alert' : 'status'}>
      <Notice {...appearance}>
        {kind === 'false_answer' && (
          <p>A node sent data that contradicts the chain, and no node sent valid data.</p>
        )}
        <p>{text ?? getErrorMessage(error)}</p>
        {['false_answer', 'unavailable', 'unknown', 'pruned', 'not_indexed'].includes(kind) && (
          <p>
            <button onClick={onRetry}>Try again</button>
          </p>
        )}
      </Notice>
    </div>
  );
}

interface QueryViewProps<T> {
  query: Query<T>;
  children: (value: T) => ComponentChildren;
}

/** Renders the value of `query`, or its loading or error state. */
export function QueryView<T>({ query, children }: QueryViewProps<T>) {
  if (query.status === 'loading') return <LoadingState />;
  if (query.status === 'failed')
    return <FailureNotice error={query.error} onRetry={query.retryQuery} />;
  return <>{children(query.value)}</>;
}
