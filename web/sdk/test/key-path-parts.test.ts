/** Download of a key path of several parts, from a mock node. */

import { expect, test } from 'vitest';
import { ChainView } from '../src/chain-view.js';
import { NodeClient } from '../src/network/node-client.js';
import { fetchKeyPathJson } from '../src/reads/player-proof.js';
import { CERTIFIED_STATE } from '../src/schema/chain.js';
import { GENESIS } from '../src/schema/genesis.js';
import { KEY_PATH } from '../src/schema/key-path.js';
import { TrustRoot } from '../src/trust/trust-root.js';
import { modifyJson } from './support/json.js';
import { startProxy } from './support/proxy.js';
import { VECTORS } from './support/vectors.js';

const STEP_COUNT = 150;

/** Returns the heights of a downloaded path whose steps each span `stepLength` heights. */
async function downloadHeights(stepLength: number, remainingCount: number): Promise<number[]> {
  const { input } = VECTORS.trust.key_path;
  const path = input.path as { steps: unknown[]; group_keys: unknown[] };
  const { certificate } = CERTIFIED_STATE.parse(input.state);
  certificate.statement.height = STEP_COUNT * stepLength;
  const endpoint = await startProxy('', /./, ({ url }) => {
    const startHeight = Number(new URLSearchParams(url.split('?')[1]).get('from'));
    const remainingStepCount = STEP_COUNT - startHeight / stepLength;
    const steps = Array.from({ length: Math.min(remainingStepCount, 64) }, (_, index) => {
      const step = structuredClone(path.steps.at(-1));
      modifyJson(
        step,
        '/certificate/statement/height',
        () => startHeight + (index + 1) * stepLength,
      );
      return step;
    });
    const groupKeys = path.group_keys.map((key, index) =>
      remainingStepCount > 64 ? { ...(key as object), group_id: 1000 + index } : key,
    );
    return Response.json({ ...path, steps, group_keys: groupKeys });
  });
  const view = new ChainView(
    new TrustRoot('00'.repeat(32), GENESIS.parse(VECTORS.trust.genesis), {}),
    {},
  );
  const [node, { signal }] = [new NodeClient(endpoint, 60_000), new AbortController()];
  const json = await fetchKeyPathJson({ view, node, signal }, 0, certificate, { remainingCount });
  return KEY_PATH.parse(json).steps.map((step) => step.certificate.statement.height);
}

test('joins the parts in order', async () => {
  expect(await downloadHeights(5000, 1)).toEqual(
    Array.from({ length: STEP_COUNT }, (_, index) => 5000 * (index + 1)),
  );
});

test('accepts short steps only once enough nodes have served them', async () => {
  await expect(downloadHeights(1, 1)).rejects.toMatchObject({ code: 'untrusted_group' });
  expect(await downloadHeights(1, 0)).toHaveLength(STEP_COUNT);
});
