/** The verified issuer and terms of each asset, which never change. Every amount's text needs them. */

import type { Asset, Client } from '@dervanta/sdk';
import { type Signal, signal } from '@preact/signals';

import { classifyFailure } from './failure.js';

const RETRY_DELAY_MS = 5000;

export type AssetIdentity = Omit<Asset, 'supply'>;

const identityByAsset = new Map<number, Signal<AssetIdentity | undefined>>();
/** It is absent on the start-up page. */
let assetClient: Client | undefined;

export function setAssetClient(client: Client): void {
  assetClient = client;
}

/** Returns `undefined` until `asset` is read. A component that calls this then renders again. */
export function findAsset(asset: number): AssetIdentity | undefined {
  if (assetClient && !identityByAsset.has(asset)) {
    identityByAsset.set(asset, signal(undefined));
    const loadIdentity = () =>
      void getAsset(asset).catch((error: unknown) => {
        // An absent asset is read again only if a later render needs it.
        const isAbsent = classifyFailure(error) === 'absent';
        setTimeout(isAbsent ? () => identityByAsset.delete(asset) : loadIdentity, RETRY_DELAY_MS);
      });
    loadIdentity();
  }
  return identityByAsset.get(asset)?.value;
}

/** Returns `asset`, and stores it for {@link findAsset}. */
export async function getAsset(asset: number): Promise<AssetIdentity> {
  if (!assetClient) throw new Error('the explorer is not connected');
  const value = identityByAsset.get(asset)?.peek() ?? (await assetClient.getAsset(asset)).value;
  const identity = identityByAsset.get(asset);
  if (identity) identity.value = value;
  else identityByAsset.set(asset, signal(value));
  return value;
}
