/** The first height of a stream whose first read takes long. */

import { afterEach, expect, test, vi } from 'vitest';
import type { Reader } from '../src/calls/reader.js';
import { prefetchStartHeight } from '../src/calls/stream-start.js';
import { fetchHeader } from '../src/reads/history.js';

vi.mock('../src/reads/history.js');

const [ROUND_INTERVAL_MS, CALL_HEIGHT, HOUR_MS] = [5000, 10_000, 3_600_000];

afterEach(() => void vi.useRealTimers());

/** The chain has `CALL_HEIGHT` at the call, then pauses for `pauseMs`, and answers after an hour. */
function readStartHeight(pauseMs: number, clockOffsetMs: number): Promise<number> {
  vi.useFakeTimers();
  const callTimeMs = Date.now() - clockOffsetMs;
  const getTimestampMs = (height: number) =>
    callTimeMs + (height - CALL_HEIGHT) * ROUND_INTERVAL_MS + (height > CALL_HEIGHT ? pauseMs : 0);
  vi.mocked(fetchHeader).mockImplementation((_, height) =>
    Promise.resolve({ timestampMs: getTimestampMs(height) } as never),
  );
  const height = CALL_HEIGHT + (HOUR_MS - pauseMs) / ROUND_INTERVAL_MS;
  const reader = {
    roundIntervalMs: ROUND_INTERVAL_MS,
    view: { highestHeight: 0, keys: { genesis: { parameters: { networkDelayMs: 500 } } } },
    getState() {
      vi.advanceTimersByTime(HOUR_MS);
      const statement = { height, timestampMs: getTimestampMs(height) };
      return Promise.resolve({ certificate: { statement } });
    },
    readHistory: (read: () => unknown) => read(),
  };
  return prefetchStartHeight(reader as unknown as Reader, {})();
}

test.each([
  [0, 0, CALL_HEIGHT],
  // Six blocks fit into the margin of 30 s.
  [HOUR_MS - ROUND_INTERVAL_MS, 0, CALL_HEIGHT - 7],
  [HOUR_MS / 2, 0, CALL_HEIGHT - 7],
  [HOUR_MS / 2, 600_000, CALL_HEIGHT - 7],
])(
  'after a pause of %i ms, with a clock %i ms ahead, a stream starts after height %i',
  async (pauseMs, clockOffsetMs, expectedHeight) => {
    expect(await readStartHeight(pauseMs, clockOffsetMs)).toBe(expectedHeight);
  },
);
