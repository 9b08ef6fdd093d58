import type { DocumentReference } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { sanitizeText } from '../text/sanitize.js';
import { Disclosure, Field, Form } from './form.js';
import { readFileHash } from './form-values.js';
import { Fact, Section } from './layout.js';
import { Notice } from './status.js';
import { HexValue } from './values.js';

/** A file outside the ledger. A user chose its URI, so that is text, and never a link or a request. */
export function DocumentSection({ title, uri, hash }: DocumentReference & { title: string }) {
  const [isMatch, setIsMatch] = useState(false);
  async function compareFile(values: FormData) {
    if ((await readFileHash(values, 'Your copy')) !== hash) {
      throw new Error('The file differs from the one that the ledger commits to.');
    }
    setIsMatch(true);
  }
  return (
    <Section title={title} trust="verified">
      <dl class="facts">
        <Fact label="Published at">
          <HexValue hex={sanitizeText(uri)} label="URI" />
        </Fact>
        <Fact label="SHA-256">
          <HexValue hex={hash} label="hash" />
        </Fact>
      </dl>
      <Disclosure title="Check a copy">
        <div class="stack" onInput={() => setIsMatch(false)}>
          <Form submitLabel="Compare" isPrimary={false} onSubmit={compareFile}>
            <Field label="Your copy" type="file" hint="The file stays on your device." />
          </Form>
          <div role="status">
            {isMatch && <Notice tone="success" title="The file is the original" />}
          </div>
        </div>
      </Disclosure>
    </Section>
  );
}
