import {
  type Collection,
  type Draw,
  type DrawStatus,
  getDrawAsset,
  type Item,
  type Listing,
  type WithId,
} from '@dervanta/sdk';

import { formatCoins, formatCount, formatIdentifier, formatNumber } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { summarizePrizes } from '../text/prizes.js';
import { Emblem } from './emblem.js';
import { UntilExpiry } from './expiry.js';
import { CollectionBadge, ItemIdentity } from './item.js';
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

function ListingPrice({ asset, price, expiryTimeMs }: Listing) {
  return (
    <UntilExpiry noun="listing" expiryTimeMs={expiryTimeMs}>
      <strong class="price">{formatAmount(asset, price)}</strong>
    </UntilExpiry>
  );
}

export function renderItemTile(item: WithId<Item>) {
  return (
    <li key={item.id}>
      <a class="card tile" href={`/item/${item.id}`}>
        <div class="stack narrow">
          <ItemIdentity item={item} />
          {item.price !== null && <strong class="price">{formatCoins(item.price)}</strong>}
          {item.listing && <ListingPrice {...item.listing} />}
        </div>
      </a>
    </li>
  );
}

export function renderCollectionTile({ id, issuer, terms, mintedCount }: WithId<Collection>) {
  return (
    <li key={id}>
      <a class="card tile identity" href={`/collection/${id}`}>
        <Emblem index={id} isCollection />
        <span>
          <Name name={terms.name} />
          <CollectionBadge collection={id} />
          <span class="muted small">
            {formatCount(mintedCount, 'item')} by account {formatNumber(issuer)}
          </span>
        </span>
      </a>
    </li>
  );
}

export function renderDrawTile({ id, terms, rules, ticketCount, status }: WithId<Draw>) {
  return (
    <li key={id}>
      <a class="card tile" href={`/draw/${id}`}>
        <div class="stack narrow">
          <p class="row spread small">
            <span class="muted">Draw {formatNumber(id)}</span>
            <DrawStatusBadge status={status} />
          </p>
          <Name name={terms.name} />
          <p class="small">Prizes: {summarizePrizes(terms.prizes, rules)}</p>
          <progress value={ticketCount} max={terms.ticketCap} aria-hidden="true" />
          <p class="muted small">
            {formatNumber(ticketCount)} of {formatNumber(terms.ticketCap)} sold at{' '}
            {formatAmount(getDrawAsset(rules), terms.ticketPrice)}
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
