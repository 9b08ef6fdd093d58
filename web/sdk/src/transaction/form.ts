/** The checks of a new transaction that need no state. Each error names its field. */

import { isWeakKey } from '../crypto/ed25519.js';
import { countPrizes, filterRules, hasFixedOdds } from '../draw.js';
import { checkCondition, FormatError } from '../errors.js';
import { ByteReader } from '../schema/binary.js';
import { convertField, encodeValue, type Hex } from '../schema/codec.js';
import { MAX_SHARE_PPM } from '../schema/collection.js';
import { type DrawRule, type DrawTerms, MAX_WINNER_COUNT } from '../schema/draw.js';
import { getAssignedKey, OPERATION, type Operation } from '../schema/operation.js';
import { findExtension, type TransactionBody } from '../schema/transaction.js';
import { checkEncodedKeys, checkKeys } from '../schema/unknown-keys.js';
import { measureTransaction } from './fees.js';
import { describeBody, type Plan, type Step } from './group.js';
import { checkMarketOperation, checkMarketPlan } from './market-form.js';
import { checkPreconditionForm } from './preconditions.js';
import { type IdKind, isReference, listIds, packReferences } from './references.js';

const MAX_TRANSACTION_BYTES = 4096;
const CREATED_KIND: Partial<Record<Operation['type'], IdKind>> = {
  create_account: 'account',
  mint_item: 'item',
  mint_editions: 'item',
  create_draw: 'draw',
  create_collection: 'collection',
  create_asset: 'asset',
  create_table: 'table',
  create_offer: 'offer',
};
const REGISTRY_OPERATIONS: Operation['type'][] = [
  'bond',
  'exit',
  'withdraw',
  'withdraw_income',
  'submit_evidence',
];

/** Fails if the transaction of `plan` could apply in no state. */
export function checkPlan(plan: Plan, isGroup: boolean, hasChannel: boolean): void {
  for (const [index, step] of plan.steps.entries()) {
    const checkCurrentStep = () => checkStep(plan, step, index, isGroup);
    if (plan.steps.length === 1) checkCurrentStep();
    else convertField('steps', () => convertField(index, checkCurrentStep));
  }
  checkMarketPlan(plan, hasChannel);
}

/** Fails if `body` with its signatures exceeds the size of a transaction. */
export function checkSize(body: TransactionBody): void {
  const sizeBytes = measureTransaction(body);
  checkCondition(
    sizeBytes <= MAX_TRANSACTION_BYTES,
    `the signed transaction has ${sizeBytes} bytes; expected at most ${MAX_TRANSACTION_BYTES}`,
  );
}

/** Returns the error for which no block of any protocol version can include the decoded `body`. */
export function findFormError(body: TransactionBody): FormatError | undefined {
  // Protocol version 1 had fewer checks, and may have executed a body of format 1.
  if (body.maxFee === undefined) return undefined;
  try {
    const { steps, signers, preconditions, scopedKey } = describeBody(body);
    checkPreconditionForm(preconditions, signers);
    // A block can include this operation, which then fails and pays its fee.
    const hasWeakAccountKey = steps.some(
      ({ operation }) => operation.type === 'create_account' && isWeakKey(operation.publicKey),
    );
    if (hasWeakAccountKey) return undefined;
    const cosignerKeys = signers.flatMap((signer) =>
      signer.type === 'key' ? [signer.publicKey] : [],
    );
    checkPlan(
      { steps, cosignerKeys, scopedKey },
      findExtension(body, 'group') !== undefined,
      preconditions[0]?.type === 'channel',
    );
    checkSize(body);
    return undefined;
  } catch (error) {
    if (error instanceof FormatError) return error;
    throw error;
  }
}

function checkStep(
  { steps, cosignerKeys = [] }: Plan,
  step: Step,
  index: number,
  isGroup: boolean,
): void {
  const [{ signer }, { operation }] = [step, packReferences(step.operation)];
  convertField('operation', () => checkOperation(operation));
  convertField('operation', () => checkMarketOperation(step.operation));
  const earlierOperations = steps.slice(0, index).map((earlier) => earlier.operation);
  if (signer.type === 'key') {
    const isAssigned = earlierOperations.some(
      (earlier) => getAssignedKey(earlier) === signer.publicKey,
    );
    checkCondition(
      isAssigned,
      'expected an account, or a key that an earlier step assigns to one',
      'signer',
    );
  }
  for (const { id, kind } of listIds(step.operation)) {
    if (!isReference(id)) continue;
    convertField('operation', () => checkKeys(id, ['createdBy']));
    const creator = earlierOperations[id.createdBy];
    const reason = `createdBy ${id.createdBy} is not the index of an earlier step that creates the ${kind}`;
    checkCondition(
      creator !== undefined && CREATED_KIND[creator.type] === kind,
      reason,
      'operation',
    );
  }
  if (operation.type === 'change_key' || operation.type === 'recover_account') {
    const stepKeys = steps.flatMap(({ signer }) =>
      signer.type === 'key' ? [signer.publicKey] : [],
    );
    const reason = 'expected the new key among cosigners, which proves that somebody holds it';
    checkCondition(
      [...cosignerKeys, ...stepKeys].includes(operation.publicKey),
      reason,
      'operation',
      'publicKey',
    );
  }
  checkCondition(
    !isGroup || !REGISTRY_OPERATIONS.includes(operation.type),
    `${operation.type} cannot have a sponsor, a cosigner or further steps`,
    'operation',
  );
  const isBulk =
    operation.type === 'cancel_draw' || (operation.type === 'mint_editions' && operation.count > 1);
  checkCondition(
    !isBulk || index === steps.length - 1,
    'only the last step may cancel a draw or mint several items',
    'operation',
  );
}

function checkOperation(operation: Operation): void {
  checkEncodedKeys(operation, OPERATION.read(new ByteReader(encodeValue(OPERATION, operation))));
  if ('publicKey' in operation) checkKey(operation.publicKey, 'publicKey');
  if (operation.type === 'set_recovery_key' && operation.recoveryKey !== null) {
    checkKey(operation.recoveryKey, 'recoveryKey');
  }
  if (operation.type === 'create_draw') checkDraw(operation, operation.rules ?? []);
}

function checkDraw({ prizes, ticketCap }: DrawTerms, rules: DrawRule[]): void {
  const prizeCount = countPrizes(prizes, rules);
  checkCondition(
    prizeCount >= 1 && prizeCount <= MAX_WINNER_COUNT,
    `expected 1 to ${MAX_WINNER_COUNT} prizes, including those of tiers`,
    'prizes',
  );
  checkCondition(
    prizeCount <= ticketCap,
    `expected at most ticketCap (${ticketCap}) prizes, since a ticket wins at most one`,
    'prizes',
  );
  const totalPpm = filterRules(rules, 'prize_tier').reduce(
    (sum, tier) => sum + tier.revenueSharePpm,
    0,
  );
  checkCondition(
    totalPpm <= MAX_SHARE_PPM,
    `revenueSharePpm sums to ${totalPpm}; expected at most ${MAX_SHARE_PPM}`,
    'rules',
  );
  checkCondition(
    totalPpm === 0 || !hasFixedOdds(rules),
    'a draw with fixed_odds cannot have a tier with a revenueSharePpm',
    'rules',
  );
  for (const [index, rule] of rules.entries()) {
    const isFirst = rules.findIndex(({ type }) => type === rule.type) === index;
    checkCondition(
      isFirst || rule.type === 'prize_tier',
      `expected at most one ${rule.type}`,
      'rules',
      index,
    );
    checkCondition(
      rule.type !== 'previous_beacon',
      'only a relaunch can set previous_beacon',
      'rules',
      index,
    );
    if (rule.type === 'admission_key') checkKey(rule.publicKey, 'rules', index, 'publicKey');
    if (rule.type === 'min_ticket_count') {
      checkCondition(
        rule.ticketCount <= ticketCap,
        `expected at most ticketCap (${ticketCap})`,
        'rules',
        index,
        'ticketCount',
      );
    }
  }
}

function checkKey(publicKey: Hex, ...path: (string | number)[]): void {
  checkCondition(
    !isWeakKey(publicKey),
    'expected an Ed25519 public key: a curve point of large order',
    ...path,
  );
}
