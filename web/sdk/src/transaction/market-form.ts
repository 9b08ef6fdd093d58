/** The checks of market operations and scoped keys that need no state, beyond those of their codecs. */

import { checkCondition } from '../errors.js';
import { MAX_PLAY_COUNT, MAX_PRIZE_SOURCE_COUNT } from '../schema/market.js';
import type { Operation } from '../schema/operation.js';
import type { Plan } from './group.js';
import { listIds, packReferences, type StepOperation } from './references.js';
import { compareBudgetKinds, getGrantUsage } from './scope.js';

export function checkMarketOperation(operation: StepOperation): void {
  if (operation.type === 'create_offer') {
    checkCondition(
      operation.target.type !== 'item' || operation.quantity === 1,
      'expected 1, since the target is an item',
      'quantity',
    );
  } else if (operation.type === 'create_grant') {
    for (const [index, { kind }] of operation.budgets.entries()) {
      const previous = operation.budgets[index - 1];
      checkCondition(
        !previous || compareBudgetKinds(previous.kind, kind) < 0,
        'expected each kind once, in the order spending, items, minting, editions, and then ascending by ID',
        'budgets',
        index,
      );
    }
  } else if (operation.type === 'create_table') {
    for (const [index, { weight, prize }] of operation.outcomes.entries()) {
      checkCondition(
        prize.type !== 'item' || (operation.kind === 'series' && weight === 1),
        'an item can be won only once, so it needs a series and a weight of 1',
        'outcomes',
        index,
      );
    }
    // The first ID is the asset of the price.
    const sources = listIds(operation)
      .slice(1)
      .filter(({ kind }) => kind !== 'item');
    checkCondition(
      new Set(sources.map((source) => JSON.stringify(source))).size <= MAX_PRIZE_SOURCE_COUNT,
      `expected at most ${MAX_PRIZE_SOURCE_COUNT} distinct assets and collections`,
      'outcomes',
    );
  }
}

/** Returns the number of plays whose settlement weighs as much as that of `operation`. */
export function countSettlements(operation: Operation | StepOperation): number {
  if (operation.type === 'close_table') return MAX_PLAY_COUNT;
  return operation.type === 'play' ? operation.count : 0;
}

/** Checks the limits that concern all steps of a plan together. */
export function checkMarketPlan({ steps, scopedKey }: Plan, hasChannel: boolean): void {
  checkCondition(
    steps.reduce((sum, { operation }) => sum + countSettlements(operation), 0) <= MAX_PLAY_COUNT,
    `a transaction may either buy at most ${MAX_PLAY_COUNT} plays or close one table`,
    'steps',
  );
  if (!scopedKey) return;
  checkCondition(steps.length === 1, 'a scoped key signs only one operation', 'steps');
  checkCondition(!hasChannel, 'a scoped key cannot use a channel', 'channel');
  for (const { signer, operation } of steps) {
    checkCondition(
      signer.type === 'account' &&
        getGrantUsage(packReferences(operation).operation, signer.id) !== undefined,
      `no grant permits this ${operation.type}; a scoped key creates no record, names no commission, plays only for its account, and buys tickets only with a total`,
      'operation',
    );
  }
}
