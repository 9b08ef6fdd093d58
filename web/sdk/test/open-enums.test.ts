import { expect, test } from 'vitest';

import { DIAGNOSIS } from '../src/schema/api.js';
import { BLOCK_ENTRY, HISTORY_ENTRY } from '../src/schema/marketplace.js';

test('reads the names that a later release has added to unverified fields', () => {
  const json = {
    height: 3,
    state: 'paused',
    message: '',
    block_age_ms: 0,
    view: 0,
    reason: 'added_reason',
    shortfalls: [],
    querying: false,
    checkpoint_required: false,
    participation: 'added_participation',
    neighbour_count: 3,
    connected_neighbour_count: 3,
  };
  expect(DIAGNOSIS.parse(json)).toMatchObject({
    state: 'paused',
    reason: 'other',
    participation: 'other',
  });
  expect(() => DIAGNOSIS.parse({ ...json, state: 5 })).toThrow('state');
});

test('a history lists an entry of a later release as other', () => {
  const id = '07'.repeat(32);
  const body = { sender: 0, expiry: 9, salt: 0, operation: { burn_item: { item: 0 } } };
  const entry = { kind: 'transaction', id, height: 5, outcome: { applied: 'nothing' }, ...body };
  expect(HISTORY_ENTRY.parse(entry).kind).toBe('transaction');
  for (const change of [
    { kind: 'added' },
    { operation: { added: {} } },
    { outcome: { failed: 'added' } },
  ])
    expect(HISTORY_ENTRY.parse({ ...entry, ...change })).toEqual({ kind: 'other', height: 5, id });
  expect(() => HISTORY_ENTRY.parse({ ...entry, sender: -1 })).toThrow('sender');
});

test('a block or an event has a transaction of a later release as other', () => {
  const id = '07'.repeat(32);
  const body = { sender: 0, expiry: 9, salt: 0, operation: { added: {} } };
  const entry = { id, height: 5, outcome: { applied: 'nothing' }, ...body };
  expect(BLOCK_ENTRY.parse(entry)).toEqual({ kind: 'other', height: 5, id });
});
