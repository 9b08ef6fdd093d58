import {
  countPrizes,
  type DrawRule,
  type DrawTerms,
  MAX_SHARE_PPM,
  MAX_WINNER_COUNT,
  type Prize,
} from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { Checkbox, Disclosure, Field } from '../components/form.js';
import {
  hasValue,
  MAX_U32,
  readAmount,
  readCount,
  readDocument,
  readItems,
  readName,
  readShare,
  readText,
} from '../components/form-values.js';
import { ItemPicker } from '../components/item-picker.js';
import { Page } from '../components/layout.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatCount, formatNumber, formatShare } from '../text/format.js';
import { parseHash } from '../text/parse.js';
import { summarizePrizes } from '../text/prizes.js';
import {
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  useRecordRedirect,
} from '../wallet/action-form.js';

const MINUTE_MS = 60_000;
const MAX_DURATION_MINUTES = 365 * 24 * 60;
const MAX_TIER_COUNT = 20;
/** The ledger's maximum of a minimum ticket count. */
const MAX_REFUND_COUNT = 1_000_000;
const FIXED_DATE_LABEL = 'Wait for the full duration, even if it sells out';

export function CreateDrawPage() {
  const { monitor, player } = useExplorer();
  const account = player?.account.value;
  const openRecord = useRecordRedirect();
  const [tierCount, setTierCount] = useState(1);

  // The chain's clock closes a draw, and the device's clock may differ from it.
  function getChainTimeMs() {
    if (monitor.isAdvancing()) return monitor.getTimeMs();
    throw new Error(
      'No blocks arrive, so the draw would lose part of its duration. Try again later.',
    );
  }

  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const draw = await readDraw(values, tierCount);
    const durationMs =
      MINUTE_MS * readCount(values, 'Duration in minutes', 1, MAX_DURATION_MINUTES);
    if (!monitor.isAdvancing()) await monitor.refreshState();
    return {
      createSteps: () => [
        {
          signer,
          operation: {
            type: 'create_draw',
            ...draw,
            closeTimeMs: BigInt(getChainTimeMs() + durationMs),
          },
        },
      ],
      details: (
        <p class="small">
          It sells {formatCount(draw.ticketCap, 'ticket')} at {formatCoins(draw.ticketPrice)}, and
          awards {summarizePrizes(draw.prizes, draw.rules)} in{' '}
          {formatCount(countPrizes(draw.prizes, draw.rules ?? []), 'prize')}.
        </p>
      ),
      onApplied: openRecord,
    };
  }

  return (
    <Page
      title="Create a draw"
      subtitle="The draw holds your prizes until it settles. You receive the rest of the ticket revenue, and any prize without a winner."
    >
      <div class="columns">
        <ReadOnlyState />
        <ActionSection title="Terms">
          <RequestForm submitLabel="Create the draw" createRequest={createRequest}>
            <Field label="Draw name" />
            <div class="field-row">
              <Field label="Ticket price" defaultValue="10" isNumeric />
              <Field label="Number of tickets" defaultValue="10" isNumeric />
              <Field label="Duration in minutes" defaultValue="5" isNumeric />
            </div>
            <Checkbox label={FIXED_DATE_LABEL} />
            <h3>Prizes</h3>
            <p class="muted small">
              The winners of a tier each get its coins from you, and split its share of the ticket
              sales.
            </p>
            {Array.from({ length: tierCount }, (_, tierIndex) => (
              <TierFields key={tierIndex} tierIndex={tierIndex} />
            ))}
            {tierCount < MAX_TIER_COUNT && (
              <p>
                <button type="button" onClick={() => setTierCount(tierCount + 1)}>
                  Add a tier
                </button>
              </p>
            )}
            {account !== undefined && <ItemPicker label="Item prizes" account={account} />}
            <Disclosure title="Limits and rules">
              <Field
                label="Tickets per account"
                hint="Optional: the most that one account can buy."
                isNumeric
              />
              <Field
                label="Minimum tickets sold"
                hint="Optional: with fewer, every buyer is refunded."
                isNumeric
              />
              <Field
                label="Admission key"
                hint="Optional: a public key that must approve each purchase, such as the one in your wallet."
              />
              <Field label="Rules URI" hint="Optional: where you publish your rules." />
              <Field
                label="Rules file"
                type="file"
                hint="The draw stores only its hash, so you cannot change it later."
              />
            </Disclosure>
          </RequestForm>
        </ActionSection>
      </div>
    </Page>
  );
}

function getTierLabels(tierIndex: number) {
  if (tierIndex === 0)
    return { count: 'Coin prizes', amount: 'Coins per prize', share: 'Percent of sales' };
  const tier = `Tier ${tierIndex + 1}`;
  return { count: `${tier} prizes`, amount: `${tier} coins each`, share: `${tier} percent` };
}

function TierFields({ tierIndex }: { tierIndex: number }) {
  const labels = getTierLabels(tierIndex);
  return (
    <div class="field-row tier">
      <Field label={labels.count} defaultValue={tierIndex === 0 ? '1' : '0'} isNumeric />
      <Field label={labels.amount} defaultValue={tierIndex === 0 ? '100' : '0'} isNumeric />
      <Field label={labels.share} defaultValue="0" />
    </div>
  );
}

async function readDraw(
  values: FormData,
  tierCount: number,
): Promise<Omit<DrawTerms, 'closeTimeMs'> & { rules?: DrawRule[] }> {
  const name = readName(values, 'Draw name');
  const ticketPrice = readAmount(values, 'Ticket price');
  const ticketCap = readCount(values, 'Number of tickets', 1, MAX_U32);
  const { prizes, tiers } = readPrizes(values, tierCount);
  const [prizeCount, maxPrizeCount] = [
    countPrizes(prizes, tiers),
    Math.min(ticketCap, MAX_WINNER_COUNT),
  ];
  if (prizeCount === 0) throw new Error('A draw needs a coin prize or an item prize.');
  if (prizeCount > maxPrizeCount) {
    throw new Error(
      `The draw has ${formatCount(prizeCount, 'prize')}; with ${formatCount(ticketCap, 'ticket')} the maximum is ${formatNumber(maxPrizeCount)}.`,
    );
  }
  const rules = [...tiers, ...(await readRules(values, ticketCap))];
  return { name, ticketPrice, ticketCap, prizes, ...(rules.length > 0 && { rules }) };
}

function readPrizes(values: FormData, tierCount: number) {
  const prizes = readItems(values, 'Item prizes').map((id): Prize => ({ type: 'item', id }));
  const tiers: DrawRule[] = [];
  let totalPpm = 0;
  for (let tierIndex = 0; tierIndex < tierCount; tierIndex++) {
    const labels = getTierLabels(tierIndex);
    const winnerCount = readCount(values, labels.count, 0, MAX_WINNER_COUNT);
    if (winnerCount === 0) continue;
    const [amount, revenueSharePpm] = [
      readAmount(values, labels.amount),
      readShare(values, labels.share),
    ];
    if (amount === 0n && revenueSharePpm === 0)
      throw new Error(
        `These prizes would be 0 coins. Raise “${labels.amount}”, or set “${labels.count}” to 0.`,
      );
    totalPpm += revenueSharePpm;
    // A listed prize has a lower fee than a tier, and is drawn before all tiers.
    if (winnerCount === 1 && revenueSharePpm === 0 && tiers.length === 0)
      prizes.push({ type: 'coins', amount });
    else tiers.push({ type: 'prize_tier', winnerCount, amount, revenueSharePpm });
  }
  if (totalPpm > MAX_SHARE_PPM)
    throw new Error(`The tiers share ${formatShare(totalPpm)} of the sales; the maximum is 100%.`);
  return { prizes, tiers };
}

async function readRules(values: FormData, ticketCap: number): Promise<DrawRule[]> {
  const rules: DrawRule[] = [];
  if (hasValue(values, FIXED_DATE_LABEL)) rules.push({ type: 'fixed_date' });
  if (hasValue(values, 'Tickets per account')) {
    rules.push({
      type: 'account_limit',
      ticketCount: readCount(values, 'Tickets per account', 1, ticketCap),
    });
  }
  if (hasValue(values, 'Minimum tickets sold')) {
    const ticketCount = readCount(
      values,
      'Minimum tickets sold',
      1,
      Math.min(ticketCap, MAX_REFUND_COUNT),
    );
    rules.push({ type: 'min_ticket_count', ticketCount });
  }
  if (hasValue(values, 'Admission key')) {
    const publicKey = parseHash(readText(values, 'Admission key'));
    if (publicKey === undefined)
      throw new Error('Admission key must be a public key of 64 hex digits.');
    rules.push({ type: 'admission_key', publicKey });
  }
  const document = await readDocument(values, 'Rules URI', 'Rules file');
  if (document) rules.push({ type: 'document', ...document });
  return rules;
}
