/** The wait for a beacon that may not exist yet. */

import type { ChainView } from './chain-view.js';
import { EventStream } from './events.js';
import type { Endpoints } from './network/endpoints.js';
import { waitUntil } from './timing.js';
import type { VerifiedBeacon } from './verify/beacon.js';

/** Bounds the delay that a node can cause with an outdated state. */
const MAX_SLEEP_MS = 5000;
/** A stream leaves a node that sends no beacon for three rounds, so it starts only this close. */
const MAX_STREAM_DISTANCE = 2;

/** Waits for the beacon of `height`. Returns `undefined` if that height turns out to be final. */
export async function streamBeacon(
  view: ChainView,
  endpoints: Endpoints,
  height: number,
  signal: AbortSignal | undefined,
): Promise<VerifiedBeacon | undefined> {
  const { roundIntervalMs } = view.keys.genesis.parameters;
  const countRemainingRounds = () => height - MAX_STREAM_DISTANCE - view.highestHeight;
  while (countRemainingRounds() > 0) {
    await endpoints.readWithFailover(
      (node, signal) => view.fetchState(node, signal, { min_height: 0, allow_stale: true }),
      { signal },
    );
    const sleepMs = Math.min(countRemainingRounds() * roundIntervalMs, MAX_SLEEP_MS);
    await waitUntil(performance.now() + sleepMs, signal);
  }
  if (height <= view.highestHeight) return undefined;
  const stream = new EventStream(view, endpoints, { topics: ['beacon'], after: height - 1 });
  for await (const event of stream.readEvents(signal)) {
    if (event.type === 'beacon') return event.beacon;
  }
}
