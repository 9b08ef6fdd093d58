/** The command line's test of its repeated commands reads the same vectors. */

import { readFileSync } from 'node:fs';

import { expect, test } from 'vitest';

import { parseJson } from '../../sdk/src/schema/codec.js';
import { OPERATION } from '../../sdk/src/schema/operation.js';
import { listRequests } from '../src/wallet/repeats.js';

const SENDER = 1;
const SPONSOR = 9;
const VECTORS = JSON.parse(
  readFileSync(new URL('repeat-vectors.json', import.meta.url), 'utf8'),
) as { derived_fields: string[]; cumulative_operations: object[] };

/** Returns a copy of `value` for each of its integers, in which that integer is incremented. */
function listIncrements(value: unknown): { path: string[]; copy: unknown }[] {
  if (typeof value === 'number') return [{ path: [], copy: value + 1 }];
  if (typeof value === 'string')
    return /^\d+$/.test(value) ? [{ path: [], copy: String(Number(value) + 1) }] : [];
  return Object.entries(value as object).flatMap(([key, child]) =>
    listIncrements(child).map(({ path, copy }) => ({
      path: [key, ...path],
      copy: Object.assign(structuredClone(value as object), { [key]: copy }),
    })),
  );
}

function listOperationRequests(json: unknown, account: number): string[] {
  const operation = parseJson(OPERATION, JSON.stringify(json));
  const body = { sender: SENDER, expiry: 1, salt: 0, maxFee: 1n, operation, extensions: [] };
  return listRequests({ body, signature: '00'.repeat(64), cosignatures: [] }, account);
}

test.each(VECTORS.cumulative_operations)(
  'a repeat of %j differs only in derived fields',
  (json) => {
    for (const account of [SENDER, SPONSOR]) {
      const [request] = listOperationRequests(json, account);
      expect(request).toBeDefined();
      for (const { path, copy } of listIncrements(json)) {
        const isDerived = path.some((key) => VECTORS.derived_fields.includes(key));
        expect(listOperationRequests(copy, account)[0] === request, path.join('.')).toBe(isDerived);
      }
    }
  },
);
