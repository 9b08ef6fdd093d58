/** Predicts why nodes would not accept a transaction, from copies of the records that it names. */

import { getNextExpiryStatus } from '../expiry.js';
import type { Hex } from '../schema/codec.js';
import type { ChainParameters } from '../schema/genesis.js';
import { findExtension, type ScopedKey, type TransactionBody } from '../schema/transaction.js';
import { getCloseToleranceMs } from './close-times.js';
import { getMaxExpiryDistance, type PriceContext, quoteBody } from './fees.js';
import { type BodyDescription, formatSigner, listSigners } from './group.js';
import { isReference } from './references.js';
import type { FinalBlock, Records } from './simulated-state.js';

/** Why nodes would refuse a transaction. `code` is that of the HTTP API. */
export interface PredictedRefusal {
  code: 'unknown_sender' | 'invalid_signature' | 'expiry_too_far' | 'fee_too_low' | 'draw_closed';
  message: string;
  operationIndex: number | null;
}

/** Returns `false` if the signer at `signerIndex` signs with another key than `publicKey`. */
export type KeyCheck = (signerIndex: number, publicKey: Hex) => boolean;

/** Checks the signers, the expiry and the maximum fee of `body` after the block of `context`. */
export function findRefusal(
  body: TransactionBody,
  records: Records,
  context: PriceContext & FinalBlock,
  checkKey: KeyCheck,
): PredictedRefusal | undefined {
  const createRefusal = (code: PredictedRefusal['code'], message: string) => ({
    code,
    message,
    operationIndex: null,
  });
  const scopedKey = findExtension(body, 'scoped_key');
  for (const [index, signer] of listSigners(body).entries()) {
    const { publicKey } = (signer.type === 'key' ? signer : records.account.get(signer.id)) ?? {};
    const name = formatSigner(signer);
    if (publicKey === undefined) return createRefusal('unknown_sender', `${name} does not exist`);
    if (!checkKey(index, index === 0 && scopedKey ? scopedKey.publicKey : publicKey)) {
      return createRefusal('invalid_signature', `the signature is not that of ${name}`);
    }
  }
  const grantFault = scopedKey && findGrantFault(records, body.sender, scopedKey, context);
  if (grantFault) return createRefusal('invalid_signature', grantFault);
  const maxExpiry = context.height + 1 + getMaxExpiryDistance(context.roundIntervalMs);
  if (body.expiry > maxExpiry) {
    const message = `expiry is ${body.expiry}; expected at most ${maxExpiry}`;
    return createRefusal('expiry_too_far', message);
  }
  const { fee } = quoteBody(body, context, records.draw);
  if (body.maxFee === undefined || body.maxFee >= fee) return undefined;
  return createRefusal('fee_too_low', `maxFee ${body.maxFee} is below the fee ${fee}`);
}

/** Returns why `key` cannot sign for `sender` in the block after `block`. */
function findGrantFault(
  records: Records,
  sender: number,
  key: ScopedKey,
  block: FinalBlock,
): string | undefined {
  const grant = records.grant.get(key.grant);
  const isLive =
    grant?.account === sender &&
    grant.terms.publicKey === key.publicKey &&
    key.grant >= (records.grantStatus.get(sender)?.minGrant ?? 0);
  const status = isLive ? getNextExpiryStatus(grant.terms.expiryTimeMs, block) : 'expired';
  if (status === 'unexpired') return undefined;
  return status === 'suspended'
    ? `grant ${key.grant} is suspended: its expiry has passed by the chain's unconfirmed time`
    : `grant ${key.grant} has ended, or is not one of account ${sender} for the key ${key.publicKey}`;
}

/** Finds a purchase that no node accepts at `timeMs`. A node keeps half the tolerance for forwarding it. */
export function findLatePurchase(
  { steps }: BodyDescription,
  records: Records,
  timeMs: number,
  { networkDelayMs }: Pick<ChainParameters, 'networkDelayMs'>,
): PredictedRefusal | undefined {
  for (const [operationIndex, { operation }] of steps.entries()) {
    if (operation.type !== 'buy_tickets' || isReference(operation.draw)) continue;
    const closeTimeMs = records.draw.get(operation.draw)?.terms.closeTimeMs ?? Infinity;
    if (closeTimeMs >= timeMs - getCloseToleranceMs(networkDelayMs) / 2) continue;
    const message = `draw ${operation.draw} has closeTimeMs ${closeTimeMs}, which has passed`;
    return { code: 'draw_closed', message, operationIndex };
  }
  return undefined;
}
