import type { Draw, DrawStatus, Item, Prize, WithId } from '@dervanta/sdk';

import { formatCoins, formatCount, formatIdentifier, formatNumber } from '../text/format.js';
import { Emblem } from './emblem.js';
import { Badge, type Tone } from './status.js';
import { Name, RelativeTime } from './values.js';

const TONE_BY_STATUS: Record<DrawStatus['type'], Tone> = {
  open: 'info',
  closed: 'warning',
  settled: 'neutral',
  cancelled: 'neutral',
  refunded: 'neutral',
};

export function DrawStatusBadge({ status }: { status: DrawStatus }) {
  return <Badge tone={TONE_BY_STATUS[status.type]}>{formatIdentifier(status.type)}</Badge>;
}

export function renderItemTile({ id, name, price }: WithId<Item>) {
  return (
    <li key={id}>
      <a class="card tile" href={`/item/${id}`}>
        <Emblem index={id} />
        <div class="stack narrow">
          <Name name={name} />
          <p class="row spread small">
            <span class="muted">Item {formatNumber(id)}</span>
            {price !== null && <strong>{formatCoins(price)}</strong>}
          </p>
        </div>
      </a>
    </li>
  );
}

export function renderDrawTile({ id, terms, ticketCount, status }: WithId<Draw>) {
  return (
    <li key={id}>
      <a class="card tile" href={`/draw/${id}`}>
        <div class="stack narrow">
          <p class="row spread small">
            <span class="muted">Draw {formatNumber(id)}</span>
            <DrawStatusBadge status={status} />
          </p>
          <Name name={terms.name} />
          <p class="small">Prizes: {summarizePrizes(terms.prizes)}</p>
          <progress value={ticketCount} max={terms.ticketCap} aria-hidden="true" />
          <p class="muted small">
            {formatNumber(ticketCount)} of {formatNumber(terms.ticketCap)} sold at{' '}
            {formatCoins(terms.ticketPrice)}
            {status.type === 'open' && (
              <>
                <br />
                Closes <RelativeTime timestampMs={terms.closeTimeMs} />
              </>
            )}
          </p>
        </div>
      </a>
    </li>
  );
}

/** Returns the total of `prizes`, such as "500 coins and 1 item". */
function summarizePrizes(prizes: Prize[]): string {
  const amounts = prizes.flatMap((prize) => (prize.type === 'coins' ? [prize.amount] : []));
  const itemCount = prizes.length - amounts.length;
  const parts = [];
  if (amounts.length > 0) parts.push(formatCoins(amounts.reduce((sum, amount) => sum + amount)));
  if (itemCount > 0) parts.push(formatCount(itemCount, 'item'));
  return parts.join(' and ');
}
