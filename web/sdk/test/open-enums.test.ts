import { expect, test } from 'vitest';

import { DIAGNOSIS } from '../src/schema/diagnosis.js';

test('reads the names that a later release has added to unverified fields', () => {
  const json = {
    height: 3,
    state: 'paused',
    message: '',
    block_age_ms: 0,
    view: 0,
    reason: 'added_reason',
    shortfalls: [],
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
