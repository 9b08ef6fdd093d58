/** Runs one season of a game. Every stage is idempotent, so a restart simply runs them all again. */

import assert from 'node:assert/strict';
import { payRewards, reconcileStatements } from './accounting.js';
import { runRefundedDraw, runTieredDraw } from './draws.js';
import { openGame } from './game.js';
import { mintCollection, swapItems } from './items.js';
import { onboardPlayers, recoverAccount } from './players.js';
import { issueGems, openBoxes, sellRelic } from './shop.js';

const [devnetDirectory, storePath] = process.argv.slice(2);
if (!devnetDirectory || !storePath) {
  console.error('Usage: node dist/main.js DEVNET_DIRECTORY STORE_FILE');
  process.exit(2);
}

async function runStage<T>(title: string, stage: () => Promise<T>): Promise<T> {
  console.log(title);
  const startTimeMs = performance.now();
  const result = await stage();
  console.log(`  Done in ${((performance.now() - startTimeMs) / 1000).toFixed(1)} s`);
  return result;
}

const game = await openGame(devnetDirectory, storePath);
const players = await runStage('Onboarding 1,000 players', () => onboardPlayers(game, 1000));
const firstItem = await runStage('Minting 100,000 items', () => mintCollection(game, 100_000));
const winners = await runStage('Running a tiered draw', () =>
  runTieredDraw(game, players, firstItem),
);

const coinWinners = winners.filter(({ prize }) => prize.type === 'coins').slice(0, 100);
const buyers = players.filter((player) =>
  coinWinners.some(({ account }) => account === player.account),
);
await runStage('Running a refunded draw', () => runRefundedDraw(game, buyers));

const [left, right] = players;
assert(left && right);
await runStage('Swapping two items', () =>
  swapItems(game, { player: left, item: firstItem + 1 }, { player: right, item: firstItem + 2 }),
);
await runStage('Recovering a lost key', () => recoverAccount(game, left));
const gems = await runStage('Issuing a currency', () => issueGems(game, players));
const [win, otherWin] = await runStage('Opening 1,000 boxes', () => openBoxes(game, players, gems));
assert(win && otherWin);
await runStage('Selling a relic to an offer', () => sellRelic(game, win, otherWin.player, gems));
await runStage('Paying the rewards', () => payRewards(game, players));
await runStage('Reconciling the statements', () => reconcileStatements(game, players, winners));
