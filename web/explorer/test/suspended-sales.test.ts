/** A draw whose close time passes during a pause of every node. */

import { setTimeout as sleep } from 'node:timers/promises';

import { expect, test } from 'vitest';

import { PHONE, registerSite } from './support/browser.js';
import { createRecord, defineDraw } from './support/ledger.js';
import { createPlayer } from './support/player.js';

/** It exceeds the 30 s from which the chain holds a jump of its time. */
const PAUSE_DURATION_MS = 35_000;

const site = registerSite();

test('the sales are shown as suspended until the time is confirmed', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  const closeTimeMs = BigInt(Date.now() + PAUSE_DURATION_MS);
  const { index } = await createRecord(site.devnet, 0, defineDraw({ closeTimeMs }));
  const nodeIndices = [...site.devnet.endpoints.keys()];
  for (const nodeIndex of nodeIndices) site.devnet.signalNode(nodeIndex, 'SIGSTOP');
  await sleep(PAUSE_DURATION_MS);
  for (const nodeIndex of nodeIndices) site.devnet.signalNode(nodeIndex, 'SIGCONT');
  await player.page.goto(`/draw/${index}`);
  await player.expectContent('Ticket sales are suspended');
  expect(await player.getSection('Buy tickets').count()).toBe(0);
  await player.checkPage('draw-suspended');

  // With this clock, the pause is indistinguishable from a wrong step of the validators' clocks.
  await player.page.addInitScript((lagMs) => {
    const getTimeMs = Date.now;
    Date.now = () => getTimeMs() - lagMs;
  }, PAUSE_DURATION_MS);
  await player.page.goto('/draws/new');
  await player.expectSection('Network status', 'If your clock is right');
  await player.submitForm('Create the draw', { 'Draw name': 'Uncertain' });
  await player.expectSection('Terms', 'the draw could last too long');
});
