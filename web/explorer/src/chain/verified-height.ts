/** The highest height that any tab has verified, so that no reload shows an earlier state. */

import type { Client, Hex } from '@dervanta/sdk';

function getStorageKey(chainId: Hex): string {
  return `dervanta/height/${chainId}`;
}

/** Returns zeros if the storage is blocked or holds no entry. */
function loadEntry(chainId: Hex): { height: number; confirmedTimeMs: number } {
  try {
    const text = localStorage.getItem(getStorageKey(chainId)) ?? '';
    const [, height = 0, confirmedTimeMs = 0] = /^(\d{1,15}) (\d{1,15})$/.exec(text) ?? [];
    return { height: Number(height), confirmedTimeMs: Number(confirmedTimeMs) };
  } catch {
    return { height: 0, confirmedTimeMs: 0 };
  }
}

export function loadVerifiedHeight(chainId: Hex): number {
  return loadEntry(chainId).height;
}

export function loadVerifiedTimestamp(chainId: Hex): number {
  return loadEntry(chainId).confirmedTimeMs;
}

/**
 * Stores the height of the client's state, if that has a later confirmed time than the stored one.
 * It is lower only if the chain has resumed from an earlier copy.
 */
export function storeVerifiedHeight({ chainId, highestBlock }: Client): void {
  if (!highestBlock || highestBlock.confirmedTimeMs <= loadEntry(chainId).confirmedTimeMs) return;
  try {
    localStorage.setItem(
      getStorageKey(chainId),
      `${highestBlock.height} ${highestBlock.confirmedTimeMs}`,
    );
  } catch {
    // Without storage, only the reads of one page load are ordered.
  }
}
