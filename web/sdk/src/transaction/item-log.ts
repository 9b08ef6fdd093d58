/** The item versions that signed transactions create or accept, kept across restarts. */

import type { Hex } from '../schema/codec.js';
import { SigningLog } from '../signing-log.js';

const ITEMS_PER_LOG = 64;
/** A log is compacted once it has this many rows, of which it can drop at least half. */
const MIN_COMPACTED_ROW_COUNT = 256;

/** The version is that of a listing that was `signed` or only `sent` here, or one that a signature has `accepted`. */
export type VersionRole = 'signed' | 'sent' | 'accepted';

/** Number of an item's newest rows that a compaction keeps. A transaction accepts only three listings. */
const RETAINED_COUNT_BY_ROLE: Record<string, number> = { signed: 3, sent: 3, accepted: 64 };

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

/** Records `versions` with `role`, except those of listings that are recorded as signed. */
export function storeVersions(
  chainId: Hex,
  item: number,
  role: VersionRole,
  versions: readonly bigint[],
): void {
  const key = formatKey(chainId, item);
  const rows = log.loadRows(key);
  const storedVersions = rows
    .filter(
      ([id, otherRole]) => Number(id) === item && (otherRole === role || otherRole === 'signed'),
    )
    .map(([, , version]) => version);
  const newRows = versions
    .filter((version) => !storedVersions.includes(String(version)))
    .map((version) => [item, role, version]);
  const retainedRows = rows.length < MIN_COMPACTED_ROW_COUNT ? rows : selectRetainedRows(rows);
  if (2 * retainedRows.length < rows.length) log.replaceRows(key, [...retainedRows, ...newRows]);
  else log.appendRows(key, newRows);
}

function selectRetainedRows(rows: string[][]): string[][] {
  const rowCounts = new Map<string, number>();
  const isRetained = ([item, role = '']: string[]) => {
    const rowCount = (rowCounts.get(`${item} ${role}`) ?? 0) + 1;
    rowCounts.set(`${item} ${role}`, rowCount);
    return rowCount <= (RETAINED_COUNT_BY_ROLE[role] ?? 0);
  };
  return rows.toReversed().filter(isRetained).reverse();
}
