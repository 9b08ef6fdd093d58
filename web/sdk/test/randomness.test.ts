/** Future beacons, and samples from them. */

import { assert, expect, test, vi } from 'vitest';
import { BeaconSampler } from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const { client, nodeUrl, seller, connectClient } = await startFixture();
const BEACON = { randomness: '5a'.repeat(32) };

test.concurrent.for([-1, 1, 20])(
  'waits for the beacon at distance %i, and blames no node',
  async (distance) => {
    const onEndpointError = vi.fn();
    const other = await connectClient({ onEndpointError });
    const height = Math.max((await client.getState()).height + distance, 1);
    expect(await other.waitForBeacon(height)).toEqual(await client.getBeacon(height));
    expect(onEndpointError).not.toHaveBeenCalled();
  },
);

test('ends the wait when the signal aborts', async () => {
  const signal = AbortSignal.timeout(200);
  await expect(client.waitForBeacon(1_000_000, { signal })).rejects.toMatchObject({
    name: 'TimeoutError',
  });
});

test('samples for a transaction from the beacon after its block', async () => {
  const result = await client.executeOperation(seller, TRANSFER);
  assert(result.status === 'applied');
  const sample = (await client.waitForSampler(result)).sampleBelow(2 ** 50);
  const beacon = await client.getBeacon(result.height + 1);
  expect(new BeaconSampler(beacon, result.id).sampleBelow(2 ** 50)).toBe(sample);
  expect(new BeaconSampler(beacon, 'other').sampleBelow(2 ** 50)).not.toBe(sample);
});

test('samplers of one beacon share one download, which outlasts an aborted caller', async () => {
  let requestCount = 0;
  const proxy = await startProxy(nodeUrl, /beacon/, ({ forward }) => (requestCount++, forward()));
  const other = await connectClient({ endpoints: [proxy] });
  const [{ height }, controller] = [await other.getState(), new AbortController()];
  const sampleValue = async (index: number, signal?: AbortSignal) => {
    const id = index.toString(16).padStart(64, '0');
    return (await other.waitForSampler({ id, height: height + 2 }, { signal })).sampleBelow(
      2 ** 50,
    );
  };
  const abortedSample = sampleValue(0, controller.signal);
  const samples = Promise.all(Array.from({ length: 200 }, (_, index) => sampleValue(index)));
  controller.abort();
  await expect(abortedSample).rejects.toMatchObject({ name: 'AbortError' });
  expect(new Set(await samples).size).toBe(200);
  expect(await sampleValue(0)).toBe((await samples)[0]);
  expect(requestCount).toBe(1);
});

test('samples each index in proportion to its weight', () => {
  const [sampler, weights, sampleCount] = [
    new BeaconSampler(BEACON, ''),
    [0, 7, 0, 2, 1, 0],
    20_000,
  ];
  const samples = Array.from({ length: sampleCount }, () => sampler.sampleWeighted(weights));
  for (const [index, weight] of weights.entries()) {
    const expectedCount = (sampleCount * weight) / 10;
    const count = samples.filter((sample) => sample === index).length;
    expect(Math.abs(count - expectedCount)).toBeLessThanOrEqual(4 * Math.sqrt(expectedCount));
  }
});

test('samples without replacement, and names an invalid argument', () => {
  const sampler = new BeaconSampler(BEACON, '');
  expect(sampler.sampleDistinct(5, 5).sort()).toEqual([0, 1, 2, 3, 4]);
  expect(() => sampler.sampleDistinct(5, 6)).toThrow('count: expected an integer from 0 to 5');
  expect(() => sampler.sampleBelow(0)).toThrow('bound: expected');
  expect(() => sampler.sampleWeighted([0.9, 0.1])).toThrow('weights.0: expected an integer');
  expect(() => sampler.sampleWeighted([0])).toThrow('sum of weights: expected');
});
