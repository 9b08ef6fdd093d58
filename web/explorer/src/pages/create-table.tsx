import { COIN, MAX_OUTCOME_COUNT, type TableOutcome, type TableTerms } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { listSuppliedCounts } from '../chain/table-supply.js';
import { Field, SelectField } from '../components/form.js';
import { MAX_U32, readCount, readName, readText } from '../components/form-values.js';
import { Page } from '../components/layout.js';
import { AssetField, readAsset, readUnits } from '../components/market-fields.js';
import { useExplorer } from '../context.js';
import { formatAmount } from '../text/market.js';
import {
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  useRecordRedirect,
} from '../wallet/action-form.js';
import { TableOdds } from './table.js';

const KIND_OPTIONS = new Map([
  ['series', 'Series: holds all prizes'],
  ['fixed_odds', 'Fixed odds: mints each prize'],
]);
const PRIZE_OPTIONS = new Map([
  ['nothing', 'No prize'],
  ['amount', 'An amount'],
  ['edition', 'A new item'],
  ['item', 'One of your items'],
]);

export function CreateTablePage() {
  const { client } = useExplorer();
  const openRecord = useRecordRedirect();
  const [outcomeCount, setOutcomeCount] = useState(2);
  const numbers = Array.from({ length: outcomeCount }, (_, index) => index + 1);

  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const asset = readAsset(values);
    const terms: TableTerms = {
      name: readName(values, 'Table name'),
      kind: readText(values, 'Kind') === 'series' ? 'series' : 'fixed_odds',
      asset,
      price: await readUnits(values, 'Price of a play', asset),
      outcomes: await Promise.all(numbers.map((number) => readOutcome(values, number))),
    };
    checkOutcomes(terms);
    // The ledger would create the table, and then refuse each play.
    const unsuppliedIndex = (await listSuppliedCounts(client, terms)).indexOf(0);
    if (unsuppliedIndex >= 0)
      throw new Error(
        `Prize ${unsuppliedIndex + 1} exceeds the supply that can still be minted, so nobody could play the table.`,
      );
    return {
      createSteps: () => [{ signer, operation: { type: 'create_table', ...terms } }],
      renderDetails: () => (
        <>
          <p class="small">Each play pays you {formatAmount(asset, terms.price)}.</p>
          <TableOdds
            value={{ terms, remainingCounts: terms.outcomes.map(({ weight }) => weight) }}
          />
        </>
      ),
      onApplied: openRecord,
    };
  }

  return (
    <Page
      title="Create a prize table"
      subtitle="Its terms can never change. Closing it returns the remaining prizes."
    >
      <div class="columns">
        <ReadOnlyState />
        <ActionSection title="Terms">
          <RequestForm submitLabel="Create the table" createRequest={createRequest}>
            <Field label="Table name" />
            <SelectField label="Kind" options={KIND_OPTIONS} defaultValue="series" />
            <Field label="Price of a play" defaultValue="10" />
            <AssetField />
            <h3>Outcomes</h3>
            <p class="muted small">
              In a series, a weight is the number of plays with that outcome. With fixed odds, you
              must be the issuer of every prize. In a series, an amount without an asset number is
              in coins.
            </p>
            {numbers.map((number) => (
              <OutcomeFields key={number} number={number} />
            ))}
            {outcomeCount < MAX_OUTCOME_COUNT && (
              <p>
                <button type="button" onClick={() => setOutcomeCount(outcomeCount + 1)}>
                  Add an outcome
                </button>
              </p>
            )}
          </RequestForm>
        </ActionSection>
      </div>
    </Page>
  );
}

function checkOutcomes({ kind, outcomes }: TableTerms): void {
  for (const [index, { weight, prize }] of outcomes.entries()) {
    const number = index + 1;
    if (prize.type === 'item' && (kind !== 'series' || weight !== 1))
      throw new Error(
        `Prize ${number} is an item, which can be won only once. It needs a series, and a weight of 1.`,
      );
    const firstIndex = outcomes.findIndex(
      (other) =>
        prize.type === 'item' && other.prize.type === 'item' && other.prize.id === prize.id,
    );
    if (firstIndex >= 0 && firstIndex < index)
      throw new Error(
        `Item number ${number} repeats the item of prize ${firstIndex + 1}, which can be won only once.`,
      );
    if (prize.type === 'amount' && prize.asset === COIN && kind === 'fixed_odds')
      throw new Error(
        `Fixed odds mint each prize, and nobody can mint coins. Fill in “Asset number ${number}”, or choose a series.`,
      );
  }
}

function OutcomeFields({ number }: { number: number }) {
  const [type, setType] = useState(number === 2 ? 'nothing' : 'amount');
  return (
    <div class="field-row">
      <SelectField
        label={`Prize ${number}`}
        options={PRIZE_OPTIONS}
        defaultValue={type}
        onSelect={setType}
      />
      <Field label={`Weight ${number}`} defaultValue="1" isNumeric />
      {type === 'amount' && <Field label={`Amount ${number}`} />}
      {type === 'amount' && <Field label={`Asset number ${number}`} isNumeric />}
      {type === 'edition' && <Field label={`Collection number ${number}`} isNumeric />}
      {type === 'item' && <Field label={`Item number ${number}`} isNumeric />}
    </div>
  );
}

async function readOutcome(values: FormData, number: number): Promise<TableOutcome> {
  const [type, weight] = [
    readText(values, `Prize ${number}`),
    readCount(values, `Weight ${number}`, 1, MAX_U32),
  ];
  const readId = (noun: string) =>
    readCount(values, `${noun} number ${number}`, 0, Number.MAX_SAFE_INTEGER);
  if (type === 'edition') return { weight, prize: { type, collection: readId('Collection') } };
  if (type === 'item') return { weight, prize: { type, id: readId('Item') } };
  if (type !== 'amount') return { weight, prize: { type: 'nothing' } };
  const asset = readAsset(values, `Asset number ${number}`);
  return {
    weight,
    prize: { type, asset, amount: await readUnits(values, `Amount ${number}`, asset, 'positive') },
  };
}
