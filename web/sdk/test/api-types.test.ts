/** The SDK's types, compared with a node's OpenAPI document. */

import { fileURLToPath } from 'node:url';
import { format, resolveConfig } from 'prettier';
import { expect, test } from 'vitest';
import { isUnknownName, type Parser } from '../src/schema/codec.js';
import { OPERATION } from '../src/schema/operation.js';
import { OUTCOME } from '../src/schema/outcome.js';
import { TRANSACTION_BODY } from '../src/schema/transaction.js';
import { generateApiModule, type Schema } from './support/api-generator.js';
import { startFixture } from './support/fixture.js';

const MODULE_PATH = fileURLToPath(new URL('../src/schema/api.ts', import.meta.url));
const BODY = { sender: 0, expiry: 1, salt: 0, max_fee: '1', operation: { burn_item: { item: 0 } } };

const { nodeUrl } = await startFixture();
const response = await fetch(`${nodeUrl}/v1/openapi.json`);
const { schemas } = ((await response.json()) as { components: { schemas: Record<string, Schema> } })
  .components;

test('the generated types are current', async () => {
  const options = { ...(await resolveConfig(MODULE_PATH)), filepath: MODULE_PATH };
  await expect(await format(generateApiModule(schemas), options)).toMatchFileSnapshot(MODULE_PATH);
});

test.each<[string, Parser<unknown>, (variant: object) => object]>([
  ['Operation', OPERATION, (variant) => variant],
  ['MarketOperation', OPERATION, (market) => ({ market })],
  ['Failure', OUTCOME, (failed) => ({ failed: Object.keys(failed)[0] })],
  ['Created', OUTCOME, (applied) => ({ applied })],
  ['TransactionExtension', TRANSACTION_BODY, (variant) => ({ ...BODY, extensions: [variant] })],
  [
    'Precondition',
    TRANSACTION_BODY,
    (variant) => ({ ...BODY, extensions: [{ preconditions: [variant] }] }),
  ],
])('the codec of %s has every variant', (schemaName, parser, wrapVariant) => {
  const listNames = ({ oneOf, enum: names, required }: Schema): string[] =>
    oneOf?.flatMap(listNames) ?? names ?? required ?? [];
  const isUnknown = (name: string) => {
    try {
      parser.parse(wrapVariant({ [name]: {} }));
      return false;
    } catch (error) {
      return isUnknownName(error) && !error.path.includes(name);
    }
  };
  const names = listNames(schemas[schemaName] ?? {});
  expect(names.length).toBeGreaterThan(1);
  expect([...names, 'added_later'].filter(isUnknown)).toEqual(['added_later']);
});
