import { FormatError, type VerifiedTickets } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { Field, Form } from '../components/form.js';
import { readFile } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { TicketResult } from './draw-tickets.js';

export function PlayerProofPage() {
  const { client } = useExplorer();
  const [tickets, setTickets] = useState<VerifiedTickets>();
  async function verifyFile(values: FormData) {
    try {
      setTickets(await client.verifyPlayerProof(await readFile(values, 'Proof file').text()));
    } catch (cause) {
      if (!(cause instanceof FormatError)) throw cause;
      throw new Error('Proof file is not a player’s proof, or is damaged.', { cause });
    }
  }
  return (
    <Page
      title="Check a proof"
      subtitle="A player downloads the proof of their tickets from the page of a settled draw."
    >
      <div class="columns equal">
        <div onInput={() => setTickets(undefined)}>
          <Section title="File">
            <Form submitLabel="Check the proof" onSubmit={verifyFile}>
              <Field label="Proof file" type="file" />
            </Form>
          </Section>
        </div>
        {tickets && (
          <Section title="Result" trust="verified">
            <p>
              The tickets of <IndexLink kind="address" index={tickets.account} /> in{' '}
              <IndexLink kind="draw" index={tickets.drawId} />
            </p>
            <TicketResult tickets={tickets} />
          </Section>
        )}
      </div>
    </Page>
  );
}
