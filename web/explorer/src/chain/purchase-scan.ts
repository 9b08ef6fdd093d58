import type { Client } from '@dervanta/sdk';

/** The most purchases that a node serves on one page. */
const PAGE_SIZE = 10_000;

/** The purchases of one account among the first `purchaseCount` of a draw, which have `ticketCount` tickets. */
interface Scan {
  purchaseCount: number;
  ticketCount: number;
  purchases: { firstTicket: number; ticketCount: number }[];
}

/** A ticket list is append-only, so a scan resumes where the last one of its draw and account ended. */
const scanByKey = new Map<string, Scan>();

/** Returns the purchases of `account` in the unverified ticket list of `draw`, oldest first. */
export async function scanPurchases(
  client: Client,
  draw: number,
  account: number,
  signal?: AbortSignal,
): Promise<Scan['purchases']> {
  const key = `${draw}/${account}`;
  for (;;) {
    const scan: Scan = structuredClone(scanByKey.get(key)) ?? {
      purchaseCount: 0,
      ticketCount: 0,
      purchases: [],
    };
    const page = await client.unverified.getPurchases(draw, scan.purchaseCount, PAGE_SIZE, {
      signal,
    });
    for (const { buyer, ticketCount } of page) {
      if (buyer === account) scan.purchases.push({ firstTicket: scan.ticketCount, ticketCount });
      scan.ticketCount += ticketCount;
    }
    scan.purchaseCount += page.length;
    scanByKey.set(key, scan);
    if (page.length < PAGE_SIZE) return scan.purchases;
  }
}
