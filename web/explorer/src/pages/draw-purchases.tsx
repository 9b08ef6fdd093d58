import type { Client, Draw } from '@dervanta/sdk';

import { Section } from '../components/layout.js';
import { PagedView, type PageOptions } from '../components/paged-view.js';
import { EmptyState } from '../components/status.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount } from '../text/format.js';
import { parseIndex } from '../text/parse.js';

/** The only section of a draw's page whose facts have no proof. */
export function DrawPurchases({ index, draw }: { index: number; draw: Draw }) {
  const { client } = useExplorer();
  return (
    <Section title="Purchases" trust="reported">
      {draw.purchaseCount === 0 ? (
        <EmptyState>Nobody has bought a ticket.</EmptyState>
      ) : (
        <PagedView
          listKey={String(index)}
          openList={(options) => ({
            getPage: (cursor) => fetchPurchasePage(client, index, cursor, options),
          })}
          renderEntry={({ buyer, ticketCount }) => (
            <li>
              <span>
                <IndexLink kind="address" index={buyer} />
              </span>
              <span class="muted">{formatCount(ticketCount, 'ticket')}</span>
            </li>
          )}
          layout="entries"
          emptyText="The node lists no purchase."
        />
      )}
    </Section>
  );
}

/** The cursor is the index of the page's first purchase. */
async function fetchPurchasePage(
  client: Client,
  draw: number,
  cursor: string | null | undefined,
  { limit, signal }: PageOptions,
) {
  const firstIndex = parseIndex(cursor ?? '') ?? 0;
  const purchases = await client.unverified.getPurchases(draw, firstIndex, limit + 1, { signal });
  const nextCursor = purchases.length > limit ? String(firstIndex + limit) : null;
  return {
    height: client.highestHeight,
    firstHeight: null,
    entries: purchases.slice(0, limit),
    nextCursor,
  };
}
