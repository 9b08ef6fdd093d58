import {
  COIN,
  countPrizes,
  type DrawRule,
  type DrawTerms,
  filterRules,
  getDrawAsset,
  isWeakKey,
  MAX_SHARE_PPM,
  MAX_WINNER_COUNT,
  type Prize,
} from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { SaleRuleFacts } from '../components/draw-rules.js';
import { Checkbox, Disclosure, Field } from '../components/form.js';
import {
  hasValue,
  MAX_U32,
  readCount,
  readDocument,
  readItems,
  readName,
  readShare,
  readText,
} from '../components/form-values.js';
import { ItemPicker } from '../components/item-picker.js';
import { Fact, Page } from '../components/layout.js';
import { AssetField, readAsset, readUnits } from '../components/market-fields.js';
import { Name, PrizeLabel } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount, formatDuration, formatNumber, formatShare } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { parseHash } from '../text/parse.js';
import { describeTier, summarizePrizes } from '../text/prizes.js';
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

const FIXED_ODDS_LABEL = 'Fixed odds: unsold tickets can win, and return their prizes to you';

type NewDraw = Omit<DrawTerms, 'closeTimeMs'> & { rules?: DrawRule[] };

export function CreateDrawPage() {
  const { monitor, player } = useExplorer();
  const account = player?.account.value;
  const openRecord = useRecordRedirect();
  const [tierCount, setTierCount] = useState(1);

  // The chain's clock closes a draw, and the device's clock may differ from it.
  function getChainTimeMs() {
    if (monitor.isTimeUncertain.peek())
      throw new Error(
        'The chain’s time is unconfirmed and ahead of your clock, so the draw could last too long. Correct your clock, or try again later.',
      );
    if (monitor.isAdvancing()) return monitor.getTimeMs();
    throw new Error(
      'No blocks arrive, so the draw would lose part of its duration. Try again later.',
    );
  }

  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const draw = await readDraw(values, tierCount);
    const minuteCount = readCount(values, 'Duration in minutes', 1, MAX_DURATION_MINUTES);
    if (!monitor.isAdvancing()) await monitor.refreshState();
    return {
      createSteps: () => [
        {
          signer,
          operation: {
            type: 'create_draw',
            ...draw,
            closeTimeMs: BigInt(getChainTimeMs() + MINUTE_MS * minuteCount),
          },
        },
      ],
      renderDetails: () => <DrawDetails {...draw} minuteCount={minuteCount} />,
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
              <Field label="Ticket price" defaultValue="10" />
              <Field label="Number of tickets" defaultValue="10" isNumeric />
              <Field label="Duration in minutes" defaultValue="5" isNumeric />
            </div>
            <Checkbox label={FIXED_DATE_LABEL} />
            <h3>Prizes</h3>
            <p class="muted small">
              The winners of a tier each get its amount from you, and split its share of the ticket
              sales. Amounts are in coins, unless you name an asset below.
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
              <AssetField />
              <Checkbox label={FIXED_ODDS_LABEL} />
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

/** Every term and rule of a new draw. None can change after the first sale. */
function DrawDetails({
  ticketCap,
  ticketPrice,
  prizes,
  rules = [],
  minuteCount,
}: NewDraw & { minuteCount: number }) {
  const hasFixedDate = filterRules(rules, 'fixed_date').length > 0;
  return (
    <dl class="facts">
      <Fact label="Tickets">
        {formatNumber(ticketCap)} at {formatAmount(getDrawAsset(rules), ticketPrice)}
      </Fact>
      <Fact label="Closes">
        after {formatCount(minuteCount, 'minute')}
        {minuteCount >= 60 && ` (${formatDuration(MINUTE_MS * minuteCount, 3)})`},{' '}
        {hasFixedDate ? 'even if sold out earlier' : 'or when sold out'}
      </Fact>
      <Fact label="Awards">
        {summarizePrizes(prizes, rules)} in {formatCount(countPrizes(prizes, rules), 'prize')}
        <ol class="small">
          {prizes.map((prize) => (
            <li>
              1 winner: <PrizeLabel prize={prize} />
            </li>
          ))}
          {filterRules(rules, 'prize_tier').map((tier) => (
            <li>
              {formatCount(tier.winnerCount, 'winner')}: {describeTier(tier, getDrawAsset(rules))}
            </li>
          ))}
        </ol>
      </Fact>
      <SaleRuleFacts rules={rules} />
      {filterRules(rules, 'document').map(({ uri }) => (
        <Fact label="Rules">
          <Name name={uri} />
        </Fact>
      ))}
    </dl>
  );
}

function getTierLabels(tierIndex: number) {
  if (tierIndex === 0)
    return { count: 'Number of prizes', amount: 'Amount per prize', share: 'Percent of sales' };
  const tier = `Tier ${tierIndex + 1}`;
  return { count: `${tier} prizes`, amount: `${tier} amount each`, share: `${tier} percent` };
}

function TierFields({ tierIndex }: { tierIndex: number }) {
  const labels = getTierLabels(tierIndex);
  return (
    <div class="field-row tier">
      <Field label={labels.count} defaultValue={tierIndex === 0 ? '1' : '0'} isNumeric />
      <Field label={labels.amount} defaultValue={tierIndex === 0 ? '100' : '0'} />
      <Field label={labels.share} defaultValue="0" />
    </div>
  );
}

async function readDraw(values: FormData, tierCount: number): Promise<NewDraw> {
  const name = readName(values, 'Draw name');
  const ticketPrice = await readUnits(values, 'Ticket price', readAsset(values));
  const ticketCap = readCount(values, 'Number of tickets', 1, MAX_U32);
  const { prizes, tiers } = await readPrizes(values, tierCount);
  const [prizeCount, maxPrizeCount] = [
    countPrizes(prizes, tiers),
    Math.min(ticketCap, MAX_WINNER_COUNT),
  ];
  if (prizeCount === 0) throw new Error('A draw needs an amount or an item as a prize.');
  if (prizeCount > maxPrizeCount) {
    throw new Error(
      `The draw has ${formatCount(prizeCount, 'prize')}; with ${formatCount(ticketCap, 'ticket')} the maximum is ${formatNumber(maxPrizeCount)}.`,
    );
  }
  const rules = [...tiers, ...(await readRules(values, ticketCap))];
  return { name, ticketPrice, ticketCap, prizes, ...(rules.length > 0 && { rules }) };
}

async function readPrizes(values: FormData, tierCount: number) {
  const asset = readAsset(values);
  const prizes = readItems(values, 'Item prizes').map((id): Prize => ({ type: 'item', id }));
  const tiers: DrawRule[] = [];
  let totalPpm = 0;
  for (let tierIndex = 0; tierIndex < tierCount; tierIndex++) {
    const labels = getTierLabels(tierIndex);
    const winnerCount = readCount(values, labels.count, 0, MAX_WINNER_COUNT);
    const [amount, revenueSharePpm] = [
      await readUnits(values, labels.amount, asset),
      readShare(values, labels.share),
    ];
    const isEmpty = amount === 0n && revenueSharePpm === 0;
    if (winnerCount === 0 && isEmpty) continue;
    if (winnerCount === 0)
      throw new Error(
        `Nobody would win this tier. Raise “${labels.count}”, or set “${amount > 0n ? labels.amount : labels.share}” to 0.`,
      );
    if (isEmpty)
      throw new Error(
        `These prizes would be empty. Raise “${labels.amount}”, or set “${labels.count}” to 0.`,
      );
    totalPpm += revenueSharePpm;
    // A listed prize has a lower fee than a tier, and is drawn before all tiers.
    if (winnerCount === 1 && revenueSharePpm === 0 && tiers.length === 0)
      prizes.push(asset === COIN ? { type: 'coins', amount } : { type: 'asset', asset, amount });
    else tiers.push({ type: 'prize_tier', winnerCount, amount, revenueSharePpm });
  }
  if (totalPpm > 0 && hasValue(values, FIXED_ODDS_LABEL))
    throw new Error('With fixed odds, no prize can have a percentage of the sales.');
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
    if (isWeakKey(publicKey))
      throw new Error(
        'Admission key is not a valid public key. Copy it from the page of a wallet.',
      );
    rules.push({ type: 'admission_key', publicKey });
  }
  const document = await readDocument(values, 'Rules URI', 'Rules file');
  if (document) rules.push({ type: 'document', ...document });
  if (readAsset(values) !== COIN) rules.push({ type: 'asset', asset: readAsset(values) });
  if (hasValue(values, FIXED_ODDS_LABEL)) rules.push({ type: 'fixed_odds' });
  return rules;
}
