/** Download of a ticket list of several pages, from a mock node. */

import { expect, test } from 'vitest';
import { ChainView } from '../src/chain-view.js';
import type { Draw, Purchase } from '../src/index.js';
import { NodeClient } from '../src/network/node-client.js';
import { fetchTicketPages } from '../src/reads/records.js';
import { GENESIS } from '../src/schema/genesis.js';
import { HASH } from '../src/schema/codec.js';
import { TrustRoot } from '../src/trust/trust-root.js';
import { collectElements } from './support/fixture.js';
import { startProxy } from './support/proxy.js';
import { VECTORS } from './support/vectors.js';

const PURCHASE_COUNT = 55_000;

/** Downloads a list whose purchase `i` has the buyer `i`. The page at `failingCursor` fails `failureCount` times. */
async function downloadPurchases(
  failingCursor?: number,
  failureCount = Infinity,
): Promise<Purchase[]> {
  const endpoint = await startProxy('', /./, ({ url }) => {
    const query = new URLSearchParams(url.split('?')[1]);
    const [cursor, length] = [Number(query.get('cursor')), Number(query.get('limit'))];
    if (cursor === failingCursor && failureCount-- > 0)
      throw new Error('the mock drops the connection');
    const purchases = Array.from({ length }, (_, index) => ({
      buyer: cursor + index,
      ticket_count: 1,
    }));
    return Response.json({ purchases });
  });
  const { chain_id, genesis } = VECTORS.proofs.draw.input.proof as Record<string, unknown>;
  const view = new ChainView(new TrustRoot(HASH.parse(chain_id), GENESIS.parse(genesis), {}), {});
  const attempt = {
    view,
    node: new NodeClient(endpoint, 60_000),
    signal: new AbortController().signal,
  };
  const draw = { purchaseCount: PURCHASE_COUNT } as Draw;
  return (await collectElements(fetchTicketPages(attempt, 0, draw))).flat();
}

test('yields concurrent pages in order, with a short last page', async () => {
  const purchases = await downloadPurchases();
  expect(purchases).toHaveLength(PURCHASE_COUNT);
  expect(purchases.findIndex(({ buyer }, index) => buyer !== index)).toBe(-1);
});

test('continues at a later page that has failed twice', async () => {
  expect(await downloadPurchases(20_000, 2)).toHaveLength(PURCHASE_COUNT);
});

test.each([20_000, 50_000])('fails if the page at cursor %i fails', async (cursor) => {
  await expect(downloadPurchases(cursor)).rejects.toMatchObject({ code: 'transport' });
});
