import {
  type DrawProgress,
  filterRules,
  type PreviousChain,
  redactUrl,
  type VerifiedDraw,
} from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useId, useState } from 'preact/hooks';

import { useQuery } from '../chain/use-query.js';
import { Icon } from '../components/icon.js';
import { Section } from '../components/layout.js';
import { FailureNotice } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { HexValue, IndexLink, SignerLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount, formatNumber, formatTickets } from '../text/format.js';
import { getErrorMessage } from '../text/sanitize.js';

/** With more prizes, the visitor types a number instead of choosing from a list. */
const MAX_OPTION_COUNT = 256;

/** Recomputes the winners of the settled draw `index`, and shows each step. */
export function DrawProof({
  index,
  previousChain,
}: {
  index: number;
  previousChain?: PreviousChain;
}) {
  const { client, monitor } = useExplorer();
  const [progress, setProgress] = useState<DrawProgress>({ stage: 'record' });
  const query = useQuery(
    async (signal) => {
      const [startTimeMs, earlierFalseAnswer] = [performance.now(), monitor.lastFalseAnswer.peek()];
      const result = await (previousChain ?? client).verifyDraw(index, {
        signal,
        onProgress: setProgress,
      });
      const lastFalseAnswer = monitor.lastFalseAnswer.peek();
      const falseAnswer = lastFalseAnswer === earlierFalseAnswer ? undefined : lastFalseAnswer;
      return { result, falseAnswer, durationMs: performance.now() - startTimeMs };
    },
    [index],
  );
  return (
    <Section title="Proof of the result" trust={query.status === 'ready' ? 'verified' : undefined}>
      {query.status === 'loading' && <ProgressBar progress={progress} />}
      {query.status === 'failed' && (
        <FailureNotice error={query.error} onRetry={query.retryQuery} />
      )}
      {query.status === 'ready' && (
        <>
          <div role="status">
            <Notice tone="success" title="The winners are correct">
              <p>
                Your browser recomputed them in {(query.value.durationMs / 1000).toFixed(2)}{' '}
                seconds.
              </p>
            </Notice>
          </div>
          {query.value.falseAnswer && (
            <Notice tone="warning" title="A false answer was discarded">
              <p>
                {getErrorMessage(query.value.falseAnswer.error)} It came from{' '}
                {redactUrl(query.value.falseAnswer.endpoint)}.
              </p>
            </Notice>
          )}
          <Steps {...query.value.result} />
        </>
      )}
    </Section>
  );
}

function ProgressBar({ progress }: { progress: DrawProgress }) {
  const id = useId();
  const [fraction, label] = describeProgress(progress);
  return (
    <div class="stack narrow" aria-busy="true">
      <label for={id} class="muted">
        {label}
      </label>
      <progress id={id} value={fraction} />
    </div>
  );
}

function describeProgress(progress: DrawProgress): [number, string] {
  switch (progress.stage) {
    case 'record':
      return [0, 'Verifying the draw’s record…'];
    case 'beacon':
      return [0.02, 'Verifying the beacon…'];
    case 'tickets': {
      const { hashedCount, purchaseCount } = progress;
      const label = `Hashing purchases: ${formatNumber(hashedCount)} of ${formatNumber(purchaseCount)}`;
      return [0.04 + (0.94 * hashedCount) / Math.max(purchaseCount, 1), label];
    }
    case 'winners':
      return [0.98, 'Selecting the winners…'];
  }
}

function Steps(result: VerifiedDraw) {
  const { beacon, tickets, seed } = result;
  return (
    <ol class="steps">
      <BeaconSteps {...result} />
      <Step title="Randomness" value={beacon.randomness}>
        The SHA-256 hash of that signature.
      </Step>
      <Step title="Seed" value={seed}>
        The hash of the randomness and the draw’s number, so each draw has its own.
      </Step>
      <Step title="Ticket list" value={tickets.hash}>
        The list has {formatCount(tickets.ticketCount, 'ticket')} in{' '}
        {formatCount(tickets.purchaseCount, 'purchase')}. Its hash equals the one in the certified
        state, so no ticket is added, changed or missing.
      </Step>
      <WinnerStep {...result} />
    </ol>
  );
}

function BeaconSteps({ draw, beacon, state }: VerifiedDraw) {
  const [previous] = filterRules(draw.rules, 'previous_beacon');
  if (previous || !state) {
    return (
      <>
        <Step title="Group key" value={beacon.groupPublicKey}>
          {previous ? (
            <>
              The draw closed before a relaunch, on chain{' '}
              <HexValue hex={previous.chainId} label="previous chain ID" />. The operators of the
              relaunch verified this key of that chain, and the draw’s certified record holds it.
            </>
          ) : (
            'The draw settled before a relaunch. This chain’s genesis holds the root of the previous chain’s history, which proves the key.'
          )}
        </Step>
        <Step title="Beacon signature" value={beacon.signature}>
          The first after the draw closed is beacon {formatNumber(beacon.height)} of the previous
          chain. Its signature is valid under the group key, and no other signature is.
        </Step>
      </>
    );
  }
  return (
    <>
      <Step title="Group key" value={beacon.groupPublicKey}>
        The previous beacon selects <SignerLink beacon={beacon} />
        {beacon.selection &&
          ` among ${formatCount(beacon.selection.activeGroupCount, 'active group')}`}
        . The history in the current certified state proves its key.
      </Step>
      <Step title="Beacon signature" value={beacon.signature}>
        The first after the draw closed is <IndexLink kind="beacon" index={beacon.height} />. Its
        signature is valid under the group key, and no other signature is.
      </Step>
    </>
  );
}

function WinnerStep({ draw, winners }: VerifiedDraw) {
  const [prizeIndex, setPrizeIndex] = useState(0);
  const winner = winners[prizeIndex];
  if (!winner)
    return (
      <Step title="Winning ticket">
        No ticket was sold, so every prize returned to the creator.
      </Step>
    );
  const { sample, position, movedByPrize, displacedTicket, ticket, account, purchase } = winner;
  const selector = winners.length > 1 && (
    <PrizeSelector prizeCount={winners.length} onSelect={setPrizeIndex} />
  );
  return (
    <Step
      title="Winning ticket"
      action={selector}
      value={`${prizeIndex} + (${sample.word} mod ${sample.bound}) = ${prizeIndex} + ${sample.value} = ${position}`}
    >
      {prizeIndex === 0
        ? 'Each ticket starts at the position with its own number, from 0.'
        : `Earlier winners fill the positions below ${formatNumber(prizeIndex)}.`}{' '}
      The seed yields a random number, whose remainder selects among the{' '}
      {formatCount(sample.bound, 'position')} from {formatNumber(prizeIndex)}. Position{' '}
      {formatNumber(position)} holds <strong>ticket {formatNumber(ticket)}</strong>
      {movedByPrize !== null && `, which the swap of prize ${movedByPrize + 1} moved there`}. The
      winner is <IndexLink kind="address" index={account} />, which{' '}
      {ticket < draw.ticketCount ? 'bought' : 'created the draw, and holds the unsold'}{' '}
      {formatTickets(purchase.firstTicket, purchase.ticketCount)}.
      {position !== prizeIndex &&
        prizeIndex + 1 < winners.length &&
        ` A swap then moves ticket ${formatNumber(displacedTicket)} from position ${formatNumber(prizeIndex)} to position ${formatNumber(position)}, and the winning ticket out of the draw.`}
    </Step>
  );
}

function PrizeSelector({
  prizeCount,
  onSelect,
}: {
  prizeCount: number;
  onSelect: (prizeIndex: number) => void;
}) {
  if (prizeCount > MAX_OPTION_COUNT) {
    return (
      <input
        type="number"
        aria-label="Prize to explain"
        min={1}
        max={prizeCount}
        defaultValue="1"
        required
        onInput={({ currentTarget }) =>
          currentTarget.validity.valid && onSelect(currentTarget.valueAsNumber - 1)
        }
      />
    );
  }
  return (
    <select
      aria-label="Prize to explain"
      onChange={({ currentTarget }) => onSelect(currentTarget.selectedIndex)}
    >
      {Array.from({ length: prizeCount }, (_, index) => (
        <option key={index}>Prize {index + 1}</option>
      ))}
    </select>
  );
}

interface StepProps {
  title: string;
  value?: string;
  action?: ComponentChildren;
  children: ComponentChildren;
}

function Step({ title, value, action, children }: StepProps) {
  return (
    <li>
      <span class="step-marker success">
        <Icon name="check" />
      </span>
      <div class="stack narrow">
        <div class="row spread">
          <h3>{title}</h3>
          {action}
        </div>
        <p class="small">{children}</p>
        {value !== undefined && <code class="step-value">{value}</code>}
      </div>
    </li>
  );
}
