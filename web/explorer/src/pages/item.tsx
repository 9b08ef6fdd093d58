import {
  COIN,
  dividePrice,
  type Edition,
  findListing,
  type Item,
  type Listing,
  type TradeEntry,
} from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { useExpiryStatus } from '../chain/use-expiry.js';
import { useQuery } from '../chain/use-query.js';
import { describeExpiry } from '../components/expiry.js';
import { Disclosure, Field } from '../components/form.js';
import { hasValue, readRecipient } from '../components/form-values.js';
import { CollectionBadge, ItemEmblem, ItemName, useCollectionTerms } from '../components/item.js';
import { Fact, Page, Section } from '../components/layout.js';
import {
  AssetField,
  CommissionFields,
  DURATION_LABEL,
  readAsset,
  readCommission,
  readExpiry,
  readUnits,
} from '../components/market-fields.js';
import { PagedView } from '../components/paged-view.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { IndexLink, Name, OwnerLink, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import {
  formatCoins,
  formatCount,
  formatNumber,
  formatShare,
  formatTimestamp,
} from '../text/format.js';
import {
  describeListing,
  describePayment,
  describeProceeds,
  formatAmount,
  formatAsset,
} from '../text/market.js';
import {
  ActionForm,
  ActionSection,
  RequestForm,
  type TransactionRequest,
} from '../wallet/action-form.js';
import { listReachableListings } from '../wallet/versions.js';
import { BestOffers } from './offer.js';

export function ItemPage({ index }: { index: number }) {
  const { client, player } = useExplorer();
  const query = useQuery((signal) => client.getItem(index, { signal }), [index], 'live');
  // A purchase signs the price that the visitor accepted, which no update of the page changes.
  const [accepted, setAccepted] = useState<Listing>();
  const storedListing = query.status === 'ready' ? findListing(query.value.value) : undefined;
  const expiryStatus = useExpiryStatus(storedListing?.expiryTimeMs);
  const listing = expiryStatus === 'unexpired' ? storedListing : undefined;
  if (!accepted && listing) setAccepted(listing);
  const account = player?.account.value;
  const title = `Item ${formatNumber(index)}`;
  const header = query.status === 'ready' &&
    query.value.value.owner.type !== 'burned' && {
      heading: <ItemName item={query.value.value} />,
      subtitle: (
        <>
          {title} <CollectionBadge collection={query.value.value.edition?.collection} />
        </>
      ),
      emblem: <ItemEmblem item={{ ...query.value.value, id: index }} />,
    };
  return (
    <Page title={title} {...header}>
      <QueryView query={query}>
        {({ height, value: item }) =>
          item.owner.type === 'burned' ? (
            <Section title="Burned" trust="verified">
              <p>Its owner has destroyed this item.</p>
            </Section>
          ) : (
            <div class="columns">
              <div class="stack wide">
                <Section title="Ownership" trust="verified">
                  <dl class="facts">
                    <Fact label="Owner">
                      <OwnerLink owner={item.owner} />
                    </Fact>
                    <Fact label="Price">
                      {listing ? describeListing(listing) : 'Not for sale'}
                      {expiryStatus !== 'unexpired' &&
                        `, since the ${describeExpiry('listing', expiryStatus)}`}
                    </Fact>
                    <Fact label="Minted by">
                      <IndexLink kind="address" index={item.issuer} />
                    </Fact>
                    <StateHeightFact height={height} />
                  </dl>
                </Section>
                {item.owner.type === 'account' && (
                  <BestOffers
                    target={{ type: 'item', id: index }}
                    isOwner={item.owner.id === account}
                  />
                )}
                {item.edition && <CollectionFacts {...item.edition} />}
                <Section title="Trade history" trust="reported">
                  <PagedView
                    listKey={String(index)}
                    openList={(options) => client.unverified.listItemTrades(index, options)}
                    renderEntry={renderTradeRow}
                    layout="entries"
                    emptyText="The item has not changed owners."
                  />
                </Section>
              </div>
              {item.owner.type === 'account' && item.owner.id === account ? (
                <OwnerActions account={account} item={index} record={item} height={height} />
              ) : (
                listing && (
                  <Purchase
                    item={index}
                    listing={listing}
                    isPlain={item.price !== null}
                    accepted={accepted ?? listing}
                    onAccept={setAccepted}
                  />
                )
              )}
            </div>
          )
        }
      </QueryView>
    </Page>
  );
}

function CollectionFacts({ collection, serial }: Edition) {
  const query = useCollectionTerms(collection);
  return (
    <Section title="Collection" trust={query.status === 'ready' ? 'verified' : undefined}>
      <QueryView query={query}>
        {({ name, supplyCap, royaltyPpm }) => (
          <dl class="facts">
            <Fact label="Part of">
              <IndexLink kind="collection" index={collection} />,{' '}
              <q>
                <Name name={name} />
              </q>
            </Fact>
            <Fact label="Serial number">
              {formatNumber(serial)}, of at most {formatCount(supplyCap, 'item')}
            </Fact>
            <Fact label="Royalty">{formatShare(royaltyPpm)} of the price goes to the issuer</Fact>
          </dl>
        )}
      </QueryView>
    </Section>
  );
}

function renderTradeRow({
  timestampMs,
  previousOwner,
  owner,
  price,
  royalty,
  kind,
  payment,
  draw,
  transactionId,
}: TradeEntry) {
  return (
    <li>
      <div>
        <p>
          {price !== null ? (
            `Sold for ${formatCoins(price)}`
          ) : payment !== null ? (
            `Sold for ${describePayment(payment)}`
          ) : kind === 'play_prize' ? (
            'Won in a prize table'
          ) : draw !== null ? (
            <>
              Won in <IndexLink kind="draw" index={draw} />
            </>
          ) : (
            'Transferred'
          )}
          {royalty !== null && royalty > 0n && `, including a royalty of ${formatCoins(royalty)}`}
        </p>
        <p class="muted small">
          From <IndexLink kind="address" index={previousOwner} /> to{' '}
          <IndexLink kind="address" index={owner} />, {formatTimestamp(timestampMs)}
        </p>
      </div>
      {transactionId !== null && (
        <a class="small nowrap" href={`/tx/${transactionId}`}>
          Receipt
        </a>
      )}
    </li>
  );
}

interface PurchaseProps {
  item: number;
  listing: Listing;
  isPlain: boolean;
  accepted: Listing;
  onAccept: (listing: Listing) => void;
}

function Purchase({ item, listing, isPlain, accepted: { asset, price }, onAccept }: PurchaseProps) {
  const isChanged = listing.asset !== asset || listing.price !== price;
  return (
    <ActionSection title="Buy this item">
      <p class="muted">
        Anybody can copy the name of an item or a collection, so check the collection’s number and
        who minted it.
      </p>
      <ActionForm
        submitLabel={asset === COIN ? `Buy for ${formatCoins(price)}` : 'Buy the item'}
        isDisabled={isChanged}
        termsKey={`${asset}/${price}`}
        createOperation={() => ({
          type: 'buy_item',
          item,
          price,
          ...(!(isPlain && asset === COIN) && { asset }),
        })}
      />
      {isChanged && (
        <div role="alert">
          <Notice tone="warning" title="The price has changed">
            <p>The seller now asks {formatAmount(listing.asset, listing.price)}.</p>
            <p>
              <button onClick={() => onAccept(listing)}>Use the new price</button>
            </p>
          </Notice>
        </div>
      )}
    </ActionSection>
  );
}

function OwnerActions({
  account,
  item,
  record: { listing, price, edition, issuer, version },
  height,
}: {
  account: number;
  height: number;
  item: number;
  record: Item;
}) {
  const { client, collections, player } = useExplorer();
  const submissions = player?.outbox.submissions.value ?? [];
  const keptExpiryMs =
    useExpiryStatus(listing?.expiryTimeMs) === 'unexpired' ? (listing?.expiryTimeMs ?? null) : null;
  const isListed =
    price !== null ||
    listing !== undefined ||
    listReachableListings(item, version, height, submissions).length > 0;
  async function createListing(values: FormData, signer: number): Promise<TransactionRequest> {
    const asset = readAsset(values);
    const terms = {
      asset,
      price: await readUnits(values, 'Price', asset),
      expiryTimeMs: hasValue(values, DURATION_LABEL)
        ? await readExpiry(values, client)
        : keptExpiryMs,
      commission: readCommission(values, client.chainId),
    };
    // A plain listing has a lower fee.
    const fields =
      asset === COIN && !terms.expiryTimeMs && !terms.commission ? { price: terms.price } : terms;
    const royaltyPpm =
      edition && issuer !== signer
        ? (await collections.getTerms(edition.collection)).royaltyPpm
        : 0;
    return {
      createSteps: () => [{ signer, operation: { type: 'list_item', item, ...fields } }],
      renderDetails: () => (
        <p class="small">
          A sale pays you {describeProceeds(asset, dividePrice(terms, royaltyPpm))}.
        </p>
      ),
    };
  }
  return (
    <div class="stack wide">
      <Section title="Sell" action={<a href="/swap">Swap instead</a>}>
        <RequestForm
          submitLabel={isListed ? 'Change the price' : 'List for sale'}
          termsKey={JSON.stringify([listing?.asset ?? COIN, keptExpiryMs, listing?.commission])}
          createRequest={createListing}
        >
          <Field
            label="Price"
            hint={`In ${formatAsset(listing?.asset ?? COIN)}, unless you name another asset.`}
          />
          <Disclosure title="Asset, expiry and commission">
            <AssetField defaultValue={listing?.asset ? String(listing.asset) : ''} />
            <Field
              label={DURATION_LABEL}
              hint={
                keptExpiryMs === null
                  ? 'Optional.'
                  : `Optional. The listing otherwise still ends at ${formatTimestamp(keptExpiryMs)}.`
              }
              isNumeric
            />
            <CommissionFields commission={listing?.commission} />
          </Disclosure>
        </RequestForm>
        {isListed && (
          <ActionForm
            submitLabel="Cancel the listing"
            isPrimary={false}
            createOperation={() => ({ type: 'cancel_listing', item })}
          />
        )}
      </Section>
      <Section title="Transfer">
        <ActionForm
          submitLabel="Transfer the item"
          isPrimary={false}
          createOperation={(values) => ({
            type: 'transfer_item',
            item,
            recipient: readRecipient(values, client.chainId, account),
          })}
        >
          <Field label="Recipient address" />
        </ActionForm>
      </Section>
      <Section title="Burn">
        <ActionForm
          submitLabel="Burn the item"
          isPrimary={false}
          confirmLabel="Destroy it"
          renderDetails={() => (
            <Notice tone="warning" title="This destroys the item">
              <p>Nobody can restore it, and you receive nothing for it.</p>
            </Notice>
          )}
          createOperation={() => ({ type: 'burn_item', item })}
        />
      </Section>
    </div>
  );
}
