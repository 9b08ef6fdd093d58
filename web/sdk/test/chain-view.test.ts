/** The reuse of a verified state for signing. */

import { expect, test, vi } from 'vitest';

import { ChainView } from '../src/chain-view.js';
import type { NodeClient } from '../src/network/node-client.js';
import { CERTIFIED_STATE } from '../src/schema/chain.js';
import type { TrustRoot } from '../src/trust/trust-root.js';
import { VECTORS } from './support/vectors.js';

test.each([
  [600_000, 600_000, false],
  [600_000, 0, true],
  [0, 600_000, true],
])('a state %i ms ahead that holds %i ms is recent: %s', async (leadMs, jumpMs, expected) => {
  const state = CERTIFIED_STATE.parse(VECTORS.trust.key_path.input.state);
  const timestampMs = Date.now() + leadMs;
  state.certificate.statement.timestampMs = timestampMs;
  state.summary.extension = { confirmedTimeMs: timestampMs - jumpMs, roots: [] };
  const view = new ChainView(
    {
      genesis: { parameters: { roundIntervalMs: 5000 } },
      verifyState: vi.fn(),
    } as unknown as TrustRoot,
    {},
  );
  const node = { recordHeight: vi.fn() } as unknown as NodeClient;
  await view.acceptState(node, state, new AbortController().signal);
  expect((await view.findRecentState(Infinity)) !== undefined).toBe(expected);
});
