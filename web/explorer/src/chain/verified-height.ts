/** The highest height that any tab has verified, so that no reload shows an earlier state. */

import type { Client, Hex } from '@dervanta/sdk';

function getStorageKey(chainId: Hex): string {
  return `dervanta/height/${chainId}`;
}

/** Returns 0 if the storage is blocked or holds no height. */
export function loadVerifiedHeight(chainId: Hex): number {
  try {
    const height = Number(localStorage.getItem(getStorageKey(chainId)));
    return Number.isSafeInteger(height) && height > 0 ? height : 0;
  } catch {
    return 0;
  }
}

export function storeVerifiedHeight({ chainId, highestHeight }: Client): void {
  if (highestHeight <= loadVerifiedHeight(chainId)) return;
  try {
    localStorage.setItem(getStorageKey(chainId), String(highestHeight));
  } catch {
    // Without storage, only the reads of one page load are ordered.
  }
}
