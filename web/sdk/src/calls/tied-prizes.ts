/** Purchases of plays on a chain whose protocol version cannot protect tied prizes. */

import { FormatError } from '../errors.js';
import { coversTies, removeTies } from '../prize-table.js';
import { getProtocolVersion } from '../protocol-version.js';
import type { CallOptions } from '../timing.js';
import type { Plan, Step } from '../transaction/group.js';
import { isReference } from '../transaction/references.js';
import type { Reader } from './reader.js';

/** Returns whether a step of `plan` bounds the stock of tied prizes. */
export function hasTiedPrizes({ steps }: Plan): boolean {
  return steps.some(
    ({ operation }) =>
      operation.type === 'play' && operation.minStock && coversTies(operation.minStock),
  );
}

/** Returns `plan` with each such bound reduced to its named outcome, if the chain would fail it. */
export async function adaptMinStocks(
  reader: Reader,
  plan: Plan,
  options: CallOptions & { salt?: number },
): Promise<Plan> {
  if (getProtocolVersion(await reader.getRecentContext(options)) >= 5) return plan;
  // The body of a repeated call must not depend on the state.
  if (options.salt !== undefined)
    throw new FormatError(
      'the chain has protocol version 4, so with a salt, minStock must be findTopPrizeStock(table, 4)',
    );
  const adaptStep = async (step: Step): Promise<Step> => {
    const { operation } = step;
    if (operation.type !== 'play' || !operation.minStock || isReference(operation.table))
      return step;
    const { record } = await reader.findPlayableTable(operation.table, options);
    if (!record) return step;
    return {
      ...step,
      operation: { ...operation, minStock: removeTies(record, operation.minStock) },
    };
  };
  return { ...plan, steps: await Promise.all(plan.steps.map(adaptStep)) };
}
