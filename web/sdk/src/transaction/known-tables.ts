/** What the plays of known prize tables can add to the state. A table's terms never change. */

import { COIN, type TableTerms } from '../schema/market.js';

const MAX_TABLE_COUNT = 1024;

/** The records that one purchase of plays can create. */
export interface PlayRecords {
  holdingCount: number;
  hasEdition: boolean;
}

export class KnownTables {
  readonly #recordsByTable = new Map<number, PlayRecords>();

  /** Stores the verified `terms` of `tableId`, and evicts the table that was stored first. */
  addTable(tableId: number, { outcomes }: TableTerms): void {
    const assets = outcomes.flatMap(({ prize }) =>
      prize.type === 'amount' && prize.asset !== COIN ? prize.asset : [],
    );
    const tables = this.#recordsByTable.set(tableId, {
      holdingCount: new Set(assets).size,
      hasEdition: outcomes.some(({ prize }) => prize.type === 'edition'),
    });
    const [oldestId = tableId] = tables.keys();
    if (tables.size > MAX_TABLE_COUNT) tables.delete(oldestId);
  }

  findPlayRecords(tableId: number): PlayRecords | undefined {
    return this.#recordsByTable.get(tableId);
  }
}
