/** What one account won, from the answer that all players of a draw share. */

import { ResponseError, VerificationError } from '../errors.js';
import { fetchFinishedDraw } from '../reads/history.js';
import type { Draw } from '../schema/draw.js';
import { DRAW_TABLE } from '../schema/proofs.js';
import type { CallOptions } from '../timing.js';
import { listAccountPrizes, type VerifiedPrizes } from '../verify/account-tickets.js';
import { isFinished } from './draws.js';
import type { Reader } from './reader.js';

export async function getPrizes(
  reader: Reader,
  drawId: number,
  account: number,
  options: CallOptions,
): Promise<VerifiedPrizes> {
  const result = await reader.readWithFailover(
    (attempt) => fetchFinishedDraw(attempt, drawId, `draws/${drawId}/result`).catch(ignoreAbsence),
    options,
  );
  // A refusal has no proof, so the current state decides.
  const draw = result?.record ?? (await getFinishedDraw(reader, drawId, options));
  const prizes = listAccountPrizes(draw, account);
  return { drawId, account, draw, hasWon: prizes.length > 0, prizes };
}

function ignoreAbsence(error: unknown): null {
  if (error instanceof ResponseError && ['not_found', 'not_final'].includes(error.code))
    return null;
  throw error;
}

async function getFinishedDraw(
  reader: Reader,
  drawId: number,
  options: CallOptions,
): Promise<Draw> {
  const { state, record } = await reader.getRecord(DRAW_TABLE, drawId, options, isFinished);
  if (isFinished(record)) return record;
  const { height } = state.certificate.statement;
  const message = `draw ${drawId} is ${record.status.type}, so it has no result at height ${height}`;
  throw new VerificationError('draw_not_closed', message);
}
