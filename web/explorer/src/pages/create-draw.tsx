import { type Created, MAX_PRIZE_COUNT, type Operation, type Prize } from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { Field, readInteger, readText } from '../components/form.js';
import { Page } from '../components/layout.js';
import { EmptyState } from '../components/status.js';
import { useExplorer } from '../context.js';
import { ActionForm, ActionSection, MAX_U32, readAmount, readName } from '../wallet/action-form.js';
import { READ_ONLY_TEXT } from './wallet.js';

const MAX_ITEM_ID = BigInt(Number.MAX_SAFE_INTEGER);
const MINUTE_MS = 60_000n;
const MAX_DURATION_MINUTES = 365n * 24n * 60n;

export function CreateDrawPage() {
  const { monitor, player } = useExplorer();
  const { path, route } = useLocation();
  // The chain's clock closes a draw, and the device's clock may differ from it.
  const getChainTimeMs = () => {
    if (monitor.isAdvancing()) return BigInt(monitor.getTimeMs());
    throw new Error(
      'No blocks arrive, so the draw would lose part of its duration. Try again later.',
    );
  };
  const openDraw = (created: Created) => {
    if (created.type === 'draw' && location.pathname === path) route(`/draw/${created.id}`);
  };
  return (
    <Page
      title="Create a draw"
      subtitle="The draw holds your prizes until it settles. You receive the ticket revenue, and any prize without a winner."
    >
      <div class="columns">
        {!player && <EmptyState>{READ_ONLY_TEXT}</EmptyState>}
        <ActionSection title="Terms">
          <ActionForm
            submitLabel="Create the draw"
            createOperation={(values) => readTerms(values, getChainTimeMs())}
            onApplied={openDraw}
          >
            <Field label="Draw name" />
            <div class="field-row">
              <Field label="Ticket price" defaultValue="10" isNumeric />
              <Field label="Number of tickets" defaultValue="10" isNumeric />
            </div>
            <Field
              label="Duration in minutes"
              hint="The draw closes earlier if it sells out."
              defaultValue="5"
              isNumeric
            />
            <div class="field-row">
              <Field label="Coin prizes" defaultValue="1" isNumeric />
              <Field label="Coins per prize" defaultValue="100" isNumeric />
            </div>
            <Field
              label="Item prize"
              hint="Optional: the number of one of your items. It becomes the first prize."
              isNumeric
            />
          </ActionForm>
        </ActionSection>
      </div>
    </Page>
  );
}

function readTerms(values: FormData, nowMs: bigint): Operation {
  return {
    type: 'create_draw',
    name: readName(values, 'Draw name'),
    ticketPrice: readAmount(values, 'Ticket price'),
    ticketCap: Number(readInteger(values, 'Number of tickets', 1n, MAX_U32)),
    closeTimeMs:
      nowMs + MINUTE_MS * readInteger(values, 'Duration in minutes', 1n, MAX_DURATION_MINUTES),
    prizes: readPrizes(values),
  };
}

function readPrizes(values: FormData): Prize[] {
  const prizes: Prize[] = [];
  if (readText(values, 'Item prize') !== '')
    prizes.push({ type: 'item', id: Number(readInteger(values, 'Item prize', 0n, MAX_ITEM_ID)) });
  const coinPrizeCount = readInteger(
    values,
    'Coin prizes',
    0n,
    BigInt(MAX_PRIZE_COUNT - prizes.length),
  );
  for (let index = 0; index < coinPrizeCount; index++) {
    prizes.push({ type: 'coins', amount: readAmount(values, 'Coins per prize') });
  }
  if (prizes.length === 0) throw new Error('A draw needs a coin prize or an item prize.');
  return prizes;
}
