import {
  COIN,
  type Draw,
  filterRules,
  getConfirmedTimeMs,
  getDrawAsset,
  isDrawActive,
} from '@dervanta/sdk';
import { computed, type ReadonlySignal } from '@preact/signals';
import { useMemo } from 'preact/hooks';

import { useLatest } from '../chain/use-latest.js';
import { Disclosure, Field } from '../components/form.js';
import { hasValue, readAddress, readCount } from '../components/form-values.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { formatCount, formatNumber } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import {
  ActionForm,
  ActionSection,
  RequestForm,
  type TransactionRequest,
} from '../wallet/action-form.js';
import { PROPOSAL_VALIDITY_MS } from '../wallet/proposal.js';
import { DrawOdds } from './draw-prizes.js';
import { countTickets, fetchReportedPurchases } from './draw-tickets.js';

/** Returns whether `draw` sells tickets, or `undefined` before the first verified state. */
export function useIsOnSale(draw: Draw): boolean | undefined {
  const { saleTimeMs } = useExplorer().monitor;
  const isOnSale = () =>
    saleTimeMs.value === undefined ? undefined : isDrawActive(draw, saleTimeMs.value);
  return useMemo(() => computed(isOnSale), [draw]).value;
}

/** The forms of an open draw. They are absent once their transactions could only fail. */
export function DrawActions({ index, draw }: { index: number; draw: Draw }) {
  const [{ monitor, player }, isOnSale] = [useExplorer(), useIsOnSale(draw)];
  if (isOnSale === undefined) return null;
  const state = monitor.state.value;
  if (!isOnSale && state && isDrawActive(draw, state.certificate.statement.timestampMs)) {
    return (
      <Notice tone="neutral" title="The close time has passed">
        <p>
          By this device’s clock, ticket sales have ended since the newest block. The draw waits for
          a block to close it. Its tickets stay valid.
        </p>
      </Notice>
    );
  }
  if (!isOnSale && state && isDrawActive(draw, getConfirmedTimeMs(state))) {
    return (
      <Notice tone="neutral" title="Ticket sales are suspended">
        <p>
          The chain’s time has jumped past the close, as after a pause. The draw closes once that
          time is confirmed, which can take an hour, or else sells again. Its tickets stay valid.
        </p>
      </Notice>
    );
  }
  if (!isOnSale) {
    const hasFixedDate = filterRules(draw.rules, 'fixed_date').length > 0;
    return (
      <Notice tone="neutral" title="Ticket sales have ended">
        <p>
          The draw waits for {hasFixedDate ? 'its fixed date' : 'a block to close it'}. Its tickets
          stay valid.
        </p>
      </Notice>
    );
  }
  return (
    <ActionSection title="Buy tickets">
      <PurchaseForm index={index} draw={draw} />
      {draw.creator === player?.account.value && draw.ticketCount === 0 && (
        <ActionForm
          submitLabel="Cancel the draw"
          isPrimary={false}
          createOperation={() => ({ type: 'cancel_draw', draw: index })}
        />
      )}
    </ActionSection>
  );
}

function LatestOdds({
  draw: { value: draw },
  ticketCount,
}: {
  draw: ReadonlySignal<Draw>;
  ticketCount: number;
}) {
  const isAvailable = draw.ticketCount + ticketCount <= draw.terms.ticketCap;
  return isAvailable ? <DrawOdds draw={draw} ticketCount={ticketCount} /> : null;
}

function PurchaseForm({ index, draw }: { index: number; draw: Draw }) {
  const { client } = useExplorer();
  const { terms, rules } = draw;
  const latestDraw = useLatest(draw);
  const remainingCount = terms.ticketCap - draw.ticketCount;
  const cosigners = filterRules(rules, 'admission_key').map(({ publicKey }) => publicKey);

  /** No proof covers an account's tickets in an open draw. Without a report, the ledger decides. */
  async function checkAccountLimit(account: number, ticketCount: number) {
    const [limit] = filterRules(rules, 'account_limit');
    if (!limit) return;
    const heldCount = await fetchReportedPurchases(client, index, account).then(
      ({ purchases }) => countTickets(purchases),
      () => 0,
    );
    if (heldCount + ticketCount <= limit.ticketCount) return;
    throw new Error(
      `An account can hold at most ${formatCount(limit.ticketCount, 'ticket')}, and a node reports that you have ${formatNumber(heldCount)}.`,
    );
  }

  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const ticketCount = readCount(values, 'Number of tickets', 1, remainingCount);
    const [asset, total] = [getDrawAsset(rules), terms.ticketPrice * BigInt(ticketCount)];
    const sponsor = hasValue(values, 'Sponsor address')
      ? readAddress(values, 'Sponsor address', client.chainId)
      : signer;
    const isProposal = sponsor !== signer || cosigners.length > 0;
    await checkAccountLimit(signer, ticketCount);
    return {
      createSteps: () => [
        {
          signer,
          operation: {
            type: 'buy_tickets',
            draw: index,
            ticketCount,
            total,
            ...(asset !== COIN && { asset }),
          },
        },
      ],
      options: isProposal ? { sponsor, cosigners, validForMs: PROPOSAL_VALIDITY_MS } : {},
      renderDetails: () => <LatestOdds draw={latestDraw} ticketCount={ticketCount} />,
    };
  }

  return (
    <RequestForm submitLabel="Buy tickets" createRequest={createRequest}>
      {cosigners.length > 0 && (
        <p class="muted">
          The promoter must approve each purchase. You get a link to send them, and pay only if they
          approve.
        </p>
      )}
      <Field
        label="Number of tickets"
        hint={`${formatAmount(getDrawAsset(rules), terms.ticketPrice)} each, ${formatNumber(remainingCount)} left`}
        defaultValue="1"
        isNumeric
      />
      <Disclosure title="Let a sponsor pay the fee">
        <Field label="Sponsor address" hint="You get a link for the sponsor to sign." />
      </Disclosure>
    </RequestForm>
  );
}
