import { expect, onTestFinished, test } from 'vitest';
import { Client } from '../src/index.js';
import { startDevnet } from './support/devnet.js';
import { collectElements } from './support/fixture.js';

/** Beacons do not renew the trusted keys, so without states a stream would outlive them. */
test('verifies a state in each quarter of the evidence period while it streams', async () => {
  const devnet = await startDevnet({ 'evidence-period': 60 });
  onTestFinished(devnet.stop);
  const client = await Client.connect(devnet);
  const beacons = client.streamEvents({ topics: ['beacon'], after: 0 });

  for (let height = 1; height <= 15; height++) await beacons.next();
  expect(client.highestHeight).toBe(0);
  await collectElements(beacons, 1);
  expect(client.highestHeight).toBeGreaterThanOrEqual(14);
});
