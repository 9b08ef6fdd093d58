/** Which verified states count as current, and as recent enough for signing. */

import { expect, test, vi } from 'vitest';

import { ChainView } from '../src/chain-view.js';
import type { Endpoint } from '../src/network/endpoints.js';
import type { NodeClient } from '../src/network/node-client.js';
import { CERTIFIED_STATE } from '../src/schema/chain.js';
import type { TrustRoot } from '../src/trust/trust-root.js';
import { VECTORS } from './support/vectors.js';

const node = { recordHeight: vi.fn() } as unknown as NodeClient;
const { signal } = new AbortController();

/** Returns a new view, and a state whose timestamp is `leadMs` ahead and includes a held jump of `jumpMs`. */
function createCase(leadMs: number, jumpMs: number) {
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
  return { view, state };
}

test.each([
  [600_000, 600_000, false],
  [600_000, 0, true],
  [0, 600_000, true],
])('a state %i ms ahead that holds %i ms is recent: %s', async (leadMs, jumpMs, expected) => {
  const { view, state } = createCase(leadMs, jumpMs);
  await view.acceptState(node, state, signal);
  expect((await view.findRecentState(Infinity)) !== undefined).toBe(expected);
});

test.each([
  // The validators' clocks are ahead now.
  [1_800_000, 1_800_000, 'current'],
  // They were ahead a minute ago.
  [1_740_000, 1_800_000, 'stale_state'],
  // The local clock is behind.
  [1_800_000, 0, 'current'],
  // The chain has resumed after a pause.
  [0, 1_800_000, 'current'],
])('a state %i ms ahead that holds %i ms is %s', async (leadMs, jumpMs, expected) => {
  const { view, state } = createCase(leadMs, jumpMs);
  const verdict = await view.acceptCurrentState(node, state, view.getReadQuery(), signal).then(
    () => 'current',
    (error: unknown) => (error as { code: string }).code,
  );
  expect(verdict).toBe(expected);
});

test.each([
  // The state is from a corrected step.
  [360, 'height_below_minimum'],
  // The chain has resumed after a pause.
  [1, 'current'],
  [undefined, 'current'],
])(
  'if another node is %s heights ahead, a state with a held jump is %s',
  async (lead, expected) => {
    const { view: template, state } = createCase(0, 1_800_000);
    const otherState = structuredClone(state);
    otherState.certificate.statement.height += lead ?? 0;
    const fetchJson = vi.fn(() =>
      lead ? Promise.resolve({ state: otherState }) : Promise.reject(new Error('set by the test')),
    );
    const nodes = [node, { recordHeight: vi.fn(), fetchJson }] as unknown as Endpoint[];
    const view = new ChainView(template.keys, {}, undefined, { nodes, confirmationCount: 2 });
    const query = view.getReadQuery();
    const readVerdict = () =>
      view.acceptCurrentState(node, state, query, signal).then(
        () => 'current',
        (error: unknown) => (error as { code: string }).code,
      );
    expect(await Promise.all([readVerdict(), readVerdict()])).toEqual([expected, expected]);
    expect(fetchJson).toHaveBeenCalledOnce();
  },
);

/** Reads a state after a pause of 30 minutes with a clock that is a minute slow. */
async function readAfterPause(view: ChainView): Promise<void> {
  const { state } = createCase(60_000, 1_800_000);
  state.certificate.statement.height++;
  await view.acceptCurrentState(node, state, view.getReadQuery(), signal);
}

test('a state from before a pause corrects a slow clock after it, and admits no later step', async () => {
  const { view, state } = createCase(60_000, 0);
  await view.acceptState(node, state, signal);
  await expect(readAfterPause(view)).resolves.toBeUndefined();
  const { state: steppedState } = createCase(600_000, 1_800_000);
  steppedState.certificate.statement.height += 2;
  await expect(
    view.acceptCurrentState(node, steppedState, view.getReadQuery(), signal),
  ).rejects.toThrow('the local clock is slow');
});

test.fails('known_issue_new_client_with_a_slow_clock_fails_after_a_pause', async () => {
  await expect(readAfterPause(createCase(0, 0).view)).resolves.toBeUndefined();
});
