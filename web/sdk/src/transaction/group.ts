/** Conversion between the steps of a transaction and its encoded group, which uses indices. */

import { FormatError } from '../errors.js';
import { checkObject, convertField, type Hex } from '../schema/codec.js';
import {
  type AtomicGroup,
  MAX_GROUP_LENGTH,
  type ScopedKey,
  type SignerId,
  type Transaction,
  type TransactionBody,
  findExtension,
  listPreconditions,
  type Precondition,
  MISSING_SIGNATURE,
} from '../schema/transaction.js';
import { packReferences, type StepOperation, unpackReferences } from './references.js';

/** One operation, with the signer that requests it. */
export interface Step<Signer = SignerId> {
  signer: Signer;
  operation: StepOperation;
}

/** Who does what in a new transaction. */
export interface Plan {
  steps: readonly Step[];
  /** The account that pays the fee. Default: the signer of the first step. */
  sponsor?: number | undefined;
  /** Keys that must sign although they request no operation. */
  cosignerKeys?: readonly Hex[];
  /** The key that signs for the first step's account, unless that is its own. */
  scopedKey?: ScopedKey | undefined;
}

/** Everything that a signature on a transaction authorizes. */
export interface BodyDescription {
  /** They apply in order, and together or not at all. */
  steps: Step[];
  /** The sender, and then the cosigners. */
  signers: SignerId[];
  /** The account that pays the fee. */
  payer: number;
  memo: string | undefined;
  /** The versions and channel numbers without which the transaction fails. */
  preconditions: Precondition[];
  /** The key that signs for the sender, unless that is its own. */
  scopedKey?: ScopedKey | undefined;
}

export function areSignersEqual(left: SignerId, right: SignerId): boolean {
  return formatSigner(left) === formatSigner(right);
}

export function formatSigner(signer: SignerId): string {
  return signer.type === 'account' ? `account ${signer.id}` : `key ${signer.publicKey}`;
}

/** Returns the sender, its operation, and the group if `plan` has more than those. */
export function packPlan({ steps, sponsor, cosignerKeys = [] }: Plan) {
  const [firstStep, ...otherSteps] = steps;
  if (!firstStep || steps.length > MAX_GROUP_LENGTH) {
    throw new FormatError(`expected 1 to ${MAX_GROUP_LENGTH} operations`, ['steps']);
  }
  if (firstStep.signer.type !== 'account') {
    throw new FormatError('expected a signer that has an account', ['steps', 0, 'signer']);
  }
  for (const { operation } of steps) convertField('operation', () => checkObject(operation));
  const signers: SignerId[] = [firstStep.signer];
  const addSigner = (signer: SignerId) => {
    const index = signers.findIndex((other) => areSignersEqual(other, signer));
    return index >= 0 ? index : signers.push(signer) - 1;
  };
  const operations = otherSteps.map(({ signer, operation }) => ({
    signerIndex: addSigner(signer),
    ...packReferences(operation),
  }));
  const payerIndex = sponsor === undefined ? 0 : addSigner({ type: 'account', id: sponsor });
  for (const publicKey of cosignerKeys) addSigner({ type: 'key', publicKey });
  if (signers.length > MAX_GROUP_LENGTH) {
    throw new FormatError(
      `the transaction has ${signers.length} signers; expected at most ${MAX_GROUP_LENGTH}`,
    );
  }
  const group: AtomicGroup = { cosigners: signers.slice(1), payerIndex, operations };
  return {
    sender: firstStep.signer.id,
    operation: packReferences(firstStep.operation).operation,
    group: signers.length > 1 || operations.length > 0 ? group : undefined,
  };
}

/** Returns what `body` does, for a signer to check before signing, or for display. */
export function describeBody(body: TransactionBody): BodyDescription {
  const { payerIndex = 0, operations = [] } = findExtension(body, 'group') ?? {};
  const signers = listSigners(body);
  const entries = [{ signerIndex: 0, operation: body.operation, referenceMask: 0 }, ...operations];
  const steps = entries.map(({ signerIndex, operation, referenceMask }) => {
    const signer = signers[signerIndex];
    if (!signer) throw new FormatError(`signerIndex ${signerIndex} does not name a signer`);
    return { signer, operation: unpackReferences(operation, referenceMask) };
  });
  const payer = signers[payerIndex];
  if (payer?.type !== 'account')
    throw new FormatError(`payerIndex ${payerIndex} does not name an account`);
  return {
    steps,
    signers,
    payer: payer.id,
    memo: findExtension(body, 'memo')?.text,
    preconditions: listPreconditions(body),
    scopedKey: findExtension(body, 'scoped_key'),
  };
}

/** Returns the sender of `body`, and then its cosigners. */
export function listSigners(body: TransactionBody): SignerId[] {
  return [{ type: 'account', id: body.sender }, ...(findExtension(body, 'group')?.cosigners ?? [])];
}

/** Returns the signers that have yet to sign `transaction`. It does not verify the other signatures. */
export function listMissingSigners({
  body,
  signature,
  cosignatures = [],
}: Transaction): SignerId[] {
  const signatures = [signature, ...cosignatures];
  return listSigners(body).filter((_, index) => signatures[index] === MISSING_SIGNATURE);
}

/** Returns `body` with every signature missing. */
export function createUnsignedTransaction(body: TransactionBody): Transaction {
  const cosignatures = findExtension(body, 'group')?.cosigners.map(() => MISSING_SIGNATURE);
  return { body, signature: MISSING_SIGNATURE, ...(cosignatures && { cosignatures }) };
}
