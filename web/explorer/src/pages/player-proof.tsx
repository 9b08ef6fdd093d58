import { FormatError, type VerifiedDraw, type VerifiedTickets } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { Field, Form } from '../components/form.js';
import { readFile } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount } from '../text/format.js';
import { TicketResult } from './draw-tickets.js';

export function PlayerProofPage() {
  const { client } = useExplorer();
  const [result, setResult] = useState<VerifiedTickets | VerifiedDraw>();
  async function verifyFile(values: FormData) {
    const text = await readFile(values, 'Proof file').text();
    try {
      setResult(
        await client.verifyPlayerProof(text).catch((error: unknown) => {
          if (!(error instanceof FormatError)) throw error;
          return client.verifyDrawProof(text);
        }),
      );
    } catch (cause) {
      if (!(cause instanceof FormatError)) throw cause;
      throw new Error('Proof file is not the proof of a player or a draw, or is damaged.', {
        cause,
      });
    }
  }
  return (
    <Page
      title="Check a proof"
      subtitle="A player downloads the proof of their tickets from the page of a settled draw."
    >
      <div class="columns equal">
        <div onInput={() => setResult(undefined)}>
          <Section title="File">
            <Form submitLabel="Check the proof" onSubmit={verifyFile}>
              <Field label="Proof file" type="file" />
            </Form>
          </Section>
        </div>
        {result && 'winners' in result && (
          <Section title="Result" trust="verified">
            <p>
              The file proves the {formatCount(result.winners.length, 'winner')} of{' '}
              <IndexLink kind="draw" index={result.drawId} />.
            </p>
          </Section>
        )}
        {result && 'account' in result && (
          <Section title="Result" trust="verified">
            <p>
              The tickets of <IndexLink kind="address" index={result.account} /> in{' '}
              <IndexLink kind="draw" index={result.drawId} />
            </p>
            <TicketResult tickets={result} />
          </Section>
        )}
      </div>
    </Page>
  );
}
