/** The parties to a new transaction. Those whose keys are present sign at once, and others later. */

import { FormatError } from '../errors.js';
import {
  checkArgument,
  checkObject,
  convertField,
  ED25519_PUBLIC_KEY,
  type Hex,
  U32,
} from '../schema/codec.js';
import type { SignerId, Transaction } from '../schema/transaction.js';
import { checkKeys } from '../schema/unknown-keys.js';
import { Wallet } from '../wallet.js';
import { copyData } from '../transaction/copy.js';
import type { Plan, Step } from '../transaction/group.js';
import { Signer } from '../transaction/signer.js';

/**
 * A step of a new group. Its signer is an account, as a `Signer` or an index. It can also be the
 * key of an account that an earlier step creates, as a `Wallet` without an account or a public key.
 */
export type GroupStep = Step<Signer | number | Wallet | Hex>;

/** The signers besides those of the steps. An index or a public key leaves a signature missing. */
export interface PartyOptions {
  /** The account that pays the fee. Default: the signer of the first operation. */
  sponsor?: Signer | number;
  /** Keys that must approve: a draw's admission key, a recovery key, or an account's new key. */
  cosigners?: readonly (Wallet | Hex)[];
}

/** A party whose key is present, or its account index or public key. */
export type Party = GroupStep['signer'] | undefined;

/** Returns a plan that shares no object with `steps`, which the caller may change during a read. */
export function createPlan(
  steps: readonly GroupStep[],
  { sponsor, cosigners = [] }: PartyOptions,
): Plan {
  for (const [index, step] of steps.entries()) {
    convertField('steps', () =>
      convertField(index, () => checkKeys(step, ['signer', 'operation'])),
    );
  }
  const sender = steps[0]?.signer;
  return {
    steps: steps.map(({ signer, operation }) => {
      convertField('operation', () => checkObject(operation));
      return { signer: identifySigner(resolveWallet(signer)), operation: copyData(operation) };
    }),
    sponsor: sponsor === undefined ? undefined : getAccount('sponsor', sponsor),
    cosignerKeys: cosigners.map((cosigner) => getPublicKey('cosigners', cosigner)),
    scopedKey: sender instanceof Signer ? sender.scopedKey : undefined,
  };
}

/** Returns `transaction` with the signature of each party whose key is present. */
export async function signAsParties(
  chainId: Hex,
  transaction: Transaction,
  parties: readonly Party[],
): Promise<Transaction> {
  for (const party of parties) {
    if (party instanceof Signer) transaction = await party.signTransaction(chainId, transaction);
    if (party instanceof Wallet) transaction = await party.cosignTransaction(chainId, transaction);
  }
  return transaction;
}

/** Returns the distinct parties. Those that are a `Signer` or a `Wallet` have their key present. */
export function listParties(
  steps: readonly GroupStep[],
  { sponsor, cosigners = [] }: PartyOptions,
): Party[] {
  return [...new Set([...steps.map(({ signer }) => resolveWallet(signer)), sponsor, ...cosigners])];
}

/** In a step, a wallet that has an account acts as that account. */
function resolveWallet(signer: GroupStep['signer']): GroupStep['signer'] {
  return signer instanceof Wallet && signer.account !== null ? signer.createSigner() : signer;
}

function identifySigner(signer: GroupStep['signer']): SignerId {
  return signer instanceof Wallet || typeof signer === 'string'
    ? { type: 'key', publicKey: getPublicKey('signer', signer) }
    : { type: 'account', id: getAccount('signer', signer) };
}

function getAccount(name: string, party: Signer | number): number {
  if (party instanceof Signer) return party.account;
  if (typeof party === 'number') return checkArgument(name, U32, party);
  throw new FormatError('expected a Signer or the index of an account', [name]);
}

function getPublicKey(name: string, party: Wallet | Hex): Hex {
  return party instanceof Wallet ? party.publicKey : checkArgument(name, ED25519_PUBLIC_KEY, party);
}
