/** A draw whose close time passes during a pause of every node. */

import { Wallet } from '@dervanta/sdk';
import { expect, onTestFinished, test } from 'vitest';

import { PHONE, registerSite } from './support/browser.js';
import { applyOperations, createRecord, defineDraw } from './support/ledger.js';
import { createPlayer, executeForm, getAddress } from './support/player.js';

/** It exceeds the 30 s from which the chain holds a jump of its time. */
const PAUSE_DURATION_MS = 35_000;
const HOUR_MS = 3_600_000;

const site = registerSite();

test('a pause that passes the close time ends the offer of tickets, and suspends a listing, an offer and a grant', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  await player.page.goto('/grants');
  await player.page.getByLabel('Buy', { exact: true }).check();
  await executeForm(player, 'Let the key', 'Create the grant', {
    'Public key': Wallet.generate().publicKey,
    'Counterparty addresses': getAddress(site, 2),
    'Duration in hours': 1,
  });
  await player.expectSection('Your grants', 'It can buy');
  const closeTimeMs = BigInt(Date.now() + HOUR_MS);
  const { index: offer } = await createRecord(site.devnet, 2, {
    type: 'create_offer',
    target: { type: 'item', id: 140 },
    asset: 0,
    price: 55n,
    quantity: 1,
    expiryTimeMs: Number(closeTimeMs),
  });
  await applyOperations(site.devnet, 40, [
    { type: 'transfer_item', item: 140, recipient: player.account },
    { type: 'list_item', item: 40, asset: 0, price: 7n, expiryTimeMs: Number(closeTimeMs) },
  ]);
  const { index } = await createRecord(site.devnet, 0, defineDraw({ closeTimeMs }));
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Buy tickets', 'Number of tickets');
  // The remaining node serves the last state.
  const nodeIndices = [...site.devnet.endpoints.keys()].slice(1);
  for (const nodeIndex of nodeIndices) site.devnet.signalNode(nodeIndex, 'SIGSTOP');
  onTestFinished(() => {
    for (const nodeIndex of nodeIndices) site.devnet.signalNode(nodeIndex, 'SIGCONT');
  });
  const advanceClock = (stepMs: number) => {
    const getTimeMs = Date.now;
    Date.now = () => getTimeMs() + stepMs;
  };
  await player.page.evaluate(advanceClock, HOUR_MS);
  await player.expectContent('The close time has passed');
  expect(await player.getSection('Buy tickets').count()).toBe(0);

  await player.overrideConfig({ endpoints: site.devnet.endpoints.slice(0, 1) });
  await player.page.addInitScript(advanceClock, HOUR_MS);
  await player.page.goto('/item/40');
  await player.expectSection('Ownership', 'past its expiry, but applies again');
  expect(await player.getSection('Buy this item').count()).toBe(0);
  await player.page.goto(`/offer/${offer}`);
  await player.expectContent('Nobody can accept the offer The offer is suspended');
  expect(await player.getSection('Accept the offer').count()).toBe(0);
  await player.page.goto('/item/140');
  await player.expectSection('Best offers', 'The offer is suspended');
  expect(await player.getSection('Best offers').innerText()).not.toContain('55 coins');
  await player.page.goto('/grants');
  await player.expectSection('Your grants', 'The grant is suspended', 'Revoke grant');
  expect(await player.getSection('Your grants').innerText()).not.toContain('It can buy');
  await player.page.goto(`/draw/${index}`);
  await player.expectContent('The close time has passed');
  expect(await player.getSection('Buy tickets').count()).toBe(0);

  // New blocks show that the device's clock is ahead.
  for (const nodeIndex of nodeIndices) site.devnet.signalNode(nodeIndex, 'SIGCONT');
  await player.expectSection('Buy tickets', 'Number of tickets');
});

test('the sales are shown as suspended until the time is confirmed', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  const closeTimeMs = BigInt(Date.now() + PAUSE_DURATION_MS);
  const { index } = await createRecord(site.devnet, 0, defineDraw({ closeTimeMs }));
  // Processes that were only suspended would attest the pause, which confirms its time.
  site.devnet = await site.devnet.restartProcesses(PAUSE_DURATION_MS);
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
