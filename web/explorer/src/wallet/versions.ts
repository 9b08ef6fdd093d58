import {
  type Client,
  type GroupStep,
  listRequiredPreconditions,
  type SignerId,
  type SignOptions,
  Wallet,
} from '@dervanta/sdk';

function identifySigner(signer: GroupStep['signer']): SignerId {
  if (typeof signer === 'number') return { type: 'account', id: signer };
  if (typeof signer === 'string') return { type: 'key', publicKey: signer };
  return identifySigner(
    signer instanceof Wallet ? (signer.account ?? signer.publicKey) : signer.account,
  );
}

/** Returns the current versions of the items and keys that `steps` change. */
export async function readVersions(client: Client, steps: GroupStep[]): Promise<SignOptions> {
  const plan = steps.map(({ signer, operation }) => ({
    signer: identifySigner(signer),
    operation,
  }));
  const keys = listRequiredPreconditions(plan, true);
  if (keys.length === 0) return {};
  const { itemCount } = (await client.getState()).value.summary.ledger;
  const readItem = async (item: number) => ({
    item,
    version: item < itemCount ? (await client.getItem(item)).value.version : 0n,
  });
  const readAccount = async (account: number) => ({
    account,
    version: (await client.getKeyHistory(account)).value.recoveryVersion,
  });
  const [itemVersions, recoveryVersions] = await Promise.all([
    Promise.all(keys.flatMap((key) => (key.type === 'item' ? readItem(key.item) : []))),
    Promise.all(keys.flatMap((key) => (key.type === 'recovery' ? readAccount(key.account) : []))),
  ]);
  return { itemVersions, recoveryVersions };
}
