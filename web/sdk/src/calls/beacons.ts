/** Beacons of past and of future heights. */

import type { ChainView } from '../chain-view.js';
import { EventStream } from '../events.js';
import { HeightCache } from '../height-cache.js';
import type { Endpoints } from '../network/endpoints.js';
import type { Attempt } from '../reads/attempt.js';
import { fetchBeacon } from '../reads/history.js';
import { type CallOptions, waitUntil } from '../timing.js';
import type { VerifiedBeacon } from '../verify/beacon.js';

/** Bounds the delay that a node can cause with an outdated state. */
const MAX_SLEEP_MS = 5000;
/** A stream leaves a node that sends no beacon for three rounds, so it starts only this close. */
const MAX_STREAM_DISTANCE = 2;

/** The part of a `Reader` that its beacon caches use. */
interface BeaconReader {
  readonly view: ChainView;
  readonly endpoints: Endpoints;
  readonly roundIntervalMs: number;
  readHistory<T>(read: (attempt: Attempt) => Promise<T>, options: CallOptions): Promise<T>;
  retryRead<T>(read: () => Promise<T>, signal: AbortSignal | undefined): Promise<T>;
}

/** Repeated and concurrent calls for one height share one verification. */
export function createBeaconCaches(reader: BeaconReader) {
  const reads = new HeightCache((height, signal) => getBeacon(reader, height, { signal }));
  const waits = new HeightCache((height, signal) => waitForBeacon(reader, height, { signal }));
  return { reads, waits };
}

export function getBeacon(
  reader: BeaconReader,
  height: number,
  options: CallOptions,
): Promise<VerifiedBeacon> {
  return reader.readHistory((attempt) => fetchBeacon(attempt, height), options);
}

async function waitForBeacon(
  reader: BeaconReader,
  height: number,
  { signal }: CallOptions,
): Promise<VerifiedBeacon> {
  const { view, endpoints, roundIntervalMs } = reader;
  const countRemainingRounds = () => height - MAX_STREAM_DISTANCE - view.highestHeight;
  while (countRemainingRounds() > 0) {
    const readState = () =>
      endpoints.readWithFailover(
        (node, signal) => view.fetchState(node, signal, { min_height: 0, allow_stale: true }),
        { signal },
      );
    await reader.retryRead(readState, signal);
    const sleepMs = Math.min(countRemainingRounds() * roundIntervalMs, MAX_SLEEP_MS);
    await waitUntil(performance.now() + sleepMs, signal);
  }
  if (height > view.highestHeight) {
    const stream = new EventStream(view, endpoints, { topics: ['beacon'], after: height - 1 });
    for await (const event of stream.readEvents(signal)) {
      if (event.type === 'beacon') return event.beacon;
    }
  }
  return reader.retryRead(() => getBeacon(reader, height, { signal }), signal);
}
