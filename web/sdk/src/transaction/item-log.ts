/** The item versions that signed transactions create or accept, kept across restarts. */

import type { Hex } from '../schema/codec.js';
import { SigningLog } from '../signing-log.js';

const ITEMS_PER_LOG = 64;
/** A log is compacted once it has this many rows, of which it can drop at least half. */
const MIN_COMPACTED_ROW_COUNT = 1024;
/** A compaction keeps this many of an item's newest rows, and drops older ones after twice the longest validity. */
const RETAINED_ROW_COUNT = 8;
const RETENTION_MS = 48 * 3_600_000;

/** The version is that of a listing that was `signed` or only `sent` here, or one that a signature has `accepted`. */
export type VersionRole = 'signed' | 'sent' | 'accepted';

const log = new SigningLog('typescript-item');

function formatKey(chainId: Hex, item: number): string {
  return `${chainId}-${Math.floor(item / ITEMS_PER_LOG)}`;
}

/** Returns the recorded versions of `item` with one of `roles`, oldest first. */
export function loadVersions(chainId: Hex, item: number, ...roles: VersionRole[]): bigint[] {
  const versions = log
    .loadRows(formatKey(chainId, item))
    .filter(
      ([id, role, version = '']) =>
        Number(id) === item && roles.includes(role as VersionRole) && /^\d+$/.test(version),
    )
    .map(([, , version = '']) => BigInt(version));
  return [...new Set(versions)];
}

export function storeVersions(
  chainId: Hex,
  item: number,
  role: VersionRole,
  versions: readonly bigint[],
): void {
  const key = formatKey(chainId, item);
  const rows = log.loadRows(key);
  const isStored = (version: bigint) =>
    rows.some((row) => Number(row[0]) === item && row[1] === role && row[2] === String(version));
  const newRows = versions
    .filter((version) => !isStored(version))
    .map((version) => [item, role, version, Date.now()]);
  const retainedRows = rows.length < MIN_COMPACTED_ROW_COUNT ? rows : selectRetainedRows(rows);
  if (2 * retainedRows.length < rows.length) log.replaceRows(key, [...retainedRows, ...newRows]);
  else log.appendRows(key, newRows);
}

function selectRetainedRows(rows: string[][]): string[][] {
  const rowCountByItem = new Map<string | undefined, number>();
  const isRetained = ([item, , , timeMs]: string[]) => {
    const rowCount = (rowCountByItem.get(item) ?? 0) + 1;
    rowCountByItem.set(item, rowCount);
    return rowCount <= RETAINED_ROW_COUNT || Date.now() - Number(timeMs) < RETENTION_MS;
  };
  return rows.toReversed().filter(isRetained).reverse();
}
