/** The notices for a chain that does not advance. The tests stop the devnet's nodes in order. */

import { expect, test } from 'vitest';

import { DESKTOP, expectText, PHONE, registerSite, Visitor } from './support/browser.js';

const NOTICE_TITLE = 'Network status';

const site = registerSite();

/** Returns a visitor at each width, on the page at `path`, who reads from `nodeIndices`. */
function createVisitors(path: string, nodeIndices: number[]): Promise<Visitor[]> {
  return Promise.all(
    [DESKTOP, PHONE].map(async (viewport) => {
      const visitor = await Visitor.create(site, viewport);
      visitor.allowsFailedRequests = true;
      await visitor.overrideConfig({
        endpoints: nodeIndices.map((index) => site.devnet.endpoints[index]),
      });
      await visitor.page.goto(path);
      return visitor;
    }),
  );
}

function signalNodes(nodeIndices: number[], signal: NodeJS.Signals): void {
  for (const index of nodeIndices) site.devnet.signalNode(index, signal);
}

test('a pause shows its reason, and its notice ends with it', async () => {
  const visitors = await createVisitors('/', [0, 1]);
  for (const visitor of visitors) await visitor.expectSection('Ledger', 'Verified');
  signalNodes([2, 3], 'SIGSTOP');
  for (const visitor of visitors) {
    await visitor.expectSection(
      NOTICE_TITLE,
      'The chain is paused',
      /A node reports: .*(shares|votes)/,
    );
    await visitor.checkPage('notice-paused');
    // A visit that starts during the pause shows the last final state.
    await visitor.page.goto('/item/5');
    await visitor.expectSection('Ownership', 'Verified');
    await visitor.expectSection(NOTICE_TITLE, 'The chain is paused', 'The last verified block is');
  }
  signalNodes([2, 3], 'SIGCONT');
  for (const { page } of visitors) await expectText(page.getByLabel(NOTICE_TITLE), /^$/);
});

test('a node without peers lags, and then no node answers', async () => {
  signalNodes([1, 2, 3], 'SIGKILL');
  const visitors = await createVisitors('/address/5', [0, 1, 2, 3]);
  for (const visitor of visitors) {
    await visitor.expectSection(NOTICE_TITLE, 'The node is behind', 'A node reports');
    await visitor.expectSection('Balance', 'Verified');
    await visitor.checkPage('notice-lagging');
  }
  signalNodes([0], 'SIGKILL');
  for (const visitor of visitors) {
    await visitor.expectSection(NOTICE_TITLE, 'No node answers');
    await visitor.checkPage('notice-unreachable');
    await visitor.page.reload();
    await visitor.expectContent('No node answers');
    expect(await visitor.page.getByRole('searchbox').count()).toBe(0);
  }
});
