import { COIN, formatUnits, type ListingFilter } from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { findAsset } from '../chain/assets.js';
import { useQuery } from '../chain/use-query.js';
import { AssetSelect, OtherAssets } from '../components/asset-choice.js';
import { Field, Form, SelectField } from '../components/form.js';
import { hasValue, readText } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { readAsset, readUnits } from '../components/market-fields.js';
import { PagedView } from '../components/paged-view.js';
import { Notice } from '../components/status.js';
import { renderItemTile } from '../components/tiles.js';
import { useExplorer } from '../context.js';
import { formatAsset } from '../text/market.js';
import { parseIndex, parseInteger } from '../text/parse.js';
import { sanitizeName } from '../text/sanitize.js';

const SORT_ORDERS = ['price_ascending', 'price_descending'] as const;
const SORT_OPTIONS = new Map([
  ['', 'Default'],
  ['price_ascending', 'Low price'],
  ['price_descending', 'High price'],
]);
/** The filter offers this many of the newest collections. The page of any other links to its listings. */
const OFFERED_COLLECTION_COUNT = 200;
const PREVIEW_LENGTH = 6;

export function ListingList({
  filter = {},
  previewLength,
}: {
  filter?: ListingFilter;
  previewLength?: number;
}) {
  const { client } = useExplorer();
  const unit = formatAsset(filter.asset ?? COIN);
  const isFiltered = Object.values(filter).some((value) => value !== undefined);
  return (
    <PagedView
      listKey={Object.values(filter).join('/')}
      openList={(options) =>
        client.unverified.listListings({ ...options, ...filter, asset: filter.asset ?? COIN })
      }
      renderEntry={renderItemTile}
      layout="tiles"
      emptyText={
        isFiltered
          ? `No item for sale in ${unit} matches the filter.`
          : `No item is for sale in ${unit}.`
      }
      previewLength={previewLength}
    />
  );
}

export function ListingsPage() {
  const { client, player } = useExplorer();
  const { url, query } = useLocation();
  const parameters = {
    asset: parseIndex(query.asset ?? ''),
    collection: parseIndex(query.collection ?? ''),
    min_price: parseInteger(query.min_price ?? ''),
    max_price: parseInteger(query.max_price ?? ''),
    sort: SORT_ORDERS.find((order) => order === query.sort),
  };
  const [invalidName] =
    Object.entries(parameters).find(([name, value]) => query[name] && value === undefined) ?? [];
  const { asset, collection, min_price: minPrice, max_price: maxPrice, sort } = parameters;
  return (
    <Page
      title="Market"
      subtitle={
        asset ? (
          `These items are for sale in ${formatAsset(asset)}.`
        ) : (
          <>
            An item and its price change owners in one transaction. Other{' '}
            <a href="/assets">assets</a> have their own listings.
          </>
        )
      }
      actions={
        player && (
          <div class="row">
            <a class="button" href="/swap">
              Swap items
            </a>
            <a class="button primary" href="/wallet">
              Mint an item
            </a>
          </div>
        )
      }
    >
      <FilterForm key={url} {...{ asset, collection, minPrice, maxPrice }} />
      <Section title="For sale" trust="reported" isPlain>
        {invalidName === undefined ? (
          <ListingList filter={{ asset, collection, minPrice, maxPrice, sort }} />
        ) : (
          <Notice tone="neutral" title="Invalid request">
            <p>The URL has an invalid value of {invalidName}.</p>
          </Notice>
        )}
      </Section>
      {invalidName === undefined && !asset && (minPrice ?? maxPrice) === undefined && (
        <OtherAssets
          listKey={String(collection)}
          openList={(asset, options) =>
            client.unverified.listListings({ ...options, asset, collection })
          }
        >
          {(asset) => (
            <Section
              key={asset}
              title={`For sale in ${formatAsset(asset)}`}
              trust="reported"
              action={
                <a href={`/listings?asset=${asset}&collection=${collection ?? ''}`}>See all</a>
              }
              isPlain
            >
              <ListingList filter={{ asset, collection, sort }} previewLength={PREVIEW_LENGTH} />
            </Section>
          )}
        </OtherAssets>
      )}
    </Page>
  );
}

/** The filter is in the URL, so links and the back button keep it. There it counts smallest units. */
function FilterForm({ asset = COIN, collection, ...bounds }: ListingFilter) {
  const { unverified } = useExplorer().client;
  const { query, route } = useLocation();
  const collectionQuery = useQuery(
    (signal) => unverified.listCollections({ limit: OFFERED_COLLECTION_COUNT, signal }).getPage(),
    [],
  );
  const collectionOptions = new Map([['', 'Any']]);
  if (collection !== undefined) collectionOptions.set(String(collection), String(collection));
  for (const { id, terms } of collectionQuery.status === 'ready'
    ? collectionQuery.value.entries
    : []) {
    // An option cannot hold `<bdi>`, so the isolate characters keep the name from reordering the ID.
    collectionOptions.set(String(id), `${id}: \u2068${sanitizeName(terms.name)}\u2069`);
  }

  const decimals = asset === COIN ? 0 : findAsset(asset)?.terms.decimals;
  const formatBound = (price: bigint | undefined) =>
    price === undefined || decimals === undefined ? '' : formatUnits(price, decimals);

  async function applyFilter(values: FormData) {
    const [minPrice, maxPrice] = await Promise.all(
      ['Minimum price', 'Maximum price'].map(async (label) =>
        hasValue(values, label) ? readUnits(values, label, readAsset(values, 'Asset')) : undefined,
      ),
    );
    if (maxPrice !== undefined && (minPrice ?? 0n) > maxPrice)
      throw new Error('Minimum price must not exceed the maximum price.');
    const parameters = Object.entries({
      asset: readText(values, 'Asset'),
      collection: readText(values, 'Collection'),
      min_price: String(minPrice ?? ''),
      max_price: String(maxPrice ?? ''),
      sort: readText(values, 'Order'),
    }).filter(([, value]) => value !== '');
    route(`/listings?${String(new URLSearchParams(parameters))}`);
  }

  return (
    <div class="card filter">
      <Form submitLabel="Apply the filter" isPrimary={false} onSubmit={applyFilter}>
        <div class="field-row">
          <SelectField
            label="Collection"
            options={collectionOptions}
            defaultValue={String(collection ?? '')}
          />
          <SelectField label="Order" options={SORT_OPTIONS} defaultValue={query.sort ?? ''} />
          <AssetSelect label="Asset" asset={asset} />
          <Field label="Minimum price" defaultValue={formatBound(bounds.minPrice)} />
          <Field label="Maximum price" defaultValue={formatBound(bounds.maxPrice)} />
        </div>
      </Form>
    </div>
  );
}
