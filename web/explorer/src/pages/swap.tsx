import { type GroupStep, MAX_GROUP_LENGTH } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { Field, Form } from '../components/form.js';
import { readAddress, readItems } from '../components/form-values.js';
import { ItemPicker } from '../components/item-picker.js';
import { Page, Section } from '../components/layout.js';
import { useExplorer } from '../context.js';
import { formatDuration } from '../text/format.js';
import {
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
} from '../wallet/action-form.js';
import { PROPOSAL_VALIDITY_MS } from '../wallet/proposal.js';

export function SwapPage() {
  const { client, player } = useExplorer();
  const account = player?.account.value;
  const [partner, setPartner] = useState<number>();
  function selectPartner(values: FormData) {
    const newPartner = readAddress(values, 'Other player’s address', client.chainId);
    if (newPartner === account) throw new Error('Other player’s address is your own.');
    setPartner(newPartner);
  }
  return (
    <Page
      title="Swap items"
      subtitle="You sign an offer, and send its link to the other player. All items change owners at once, or none does."
    >
      <div class="columns" onInput={() => setPartner(undefined)}>
        <ReadOnlyState />
        <ActionSection title="Other player">
          <Form
            submitLabel="Show their items"
            isPrimary={partner === undefined}
            onSubmit={selectPartner}
          >
            <Field label="Other player’s address" hint="It is on the page of their account." />
          </Form>
        </ActionSection>
      </div>
      {account !== undefined && partner !== undefined && (
        <Section title="Offer">
          <RequestForm
            submitLabel="Create the offer"
            createRequest={(values) => readOffer(values, account, partner)}
          >
            <div class="columns equal">
              <ItemPicker label="You give" account={account} />
              <ItemPicker label="You receive" account={partner} />
            </div>
          </RequestForm>
        </Section>
      )}
    </Page>
  );
}

function readOffer(values: FormData, account: number, partner: number): TransactionRequest {
  function readTransfers(label: string, signer: number, recipient: number): GroupStep[] {
    const items = readItems(values, label);
    if (items.length === 0) throw new Error(`Choose at least one item under “${label}”.`);
    return items.map((item) => ({ signer, operation: { type: 'transfer_item', item, recipient } }));
  }
  const steps = [
    ...readTransfers('You give', account, partner),
    ...readTransfers('You receive', partner, account),
  ];
  if (steps.length > MAX_GROUP_LENGTH)
    throw new Error(`The swap has ${steps.length} items; the maximum is ${MAX_GROUP_LENGTH}.`);
  return {
    createSteps: () => steps,
    options: { validForMs: PROPOSAL_VALIDITY_MS },
    renderDetails: () => (
      <p class="small">
        The other player can accept for about {formatDuration(PROPOSAL_VALIDITY_MS)}, unless you
        withdraw the offer, or one of its items is listed or moved. You pay the fee if they send it,
        even if it then fails.
      </p>
    ),
  };
}
