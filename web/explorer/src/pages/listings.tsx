import { COIN, type ListingFilter } from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Field, Form, SelectField } from '../components/form.js';
import { hasValue, readAmount, readText } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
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

export function ListingList({
  filter = {},
  previewLength,
}: {
  filter?: ListingFilter;
  previewLength?: number;
}) {
  const { client } = useExplorer();
  const isFiltered = Object.values(filter).some((value) => value !== undefined);
  return (
    <PagedView
      listKey={Object.values(filter).join('/')}
      openList={(options) =>
        client.unverified.listListings({ ...options, ...filter, asset: filter.asset ?? COIN })
      }
      renderEntry={renderItemTile}
      layout="tiles"
      emptyText={isFiltered ? 'No item for sale matches the filter.' : 'No item is for sale.'}
      previewLength={previewLength}
    />
  );
}

export function ListingsPage() {
  const { player } = useExplorer();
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
          `These items are for sale in ${formatAsset(asset)}. The filter counts its base units.`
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
      <FilterForm key={url} collection={collection} />
      <Section title="For sale" trust="reported" isPlain>
        {invalidName === undefined ? (
          <ListingList filter={{ asset, collection, minPrice, maxPrice, sort }} />
        ) : (
          <Notice tone="neutral" title="Invalid request">
            <p>The URL has an invalid value of {invalidName}.</p>
          </Notice>
        )}
      </Section>
    </Page>
  );
}

/** The filter is in the URL, so links and the back button keep it. */
function FilterForm({ collection }: { collection: number | undefined }) {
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

  function applyFilter(values: FormData) {
    const [minPrice, maxPrice] = ['Minimum price', 'Maximum price'].map((label) =>
      hasValue(values, label) ? readAmount(values, label) : undefined,
    );
    if (maxPrice !== undefined && (minPrice ?? 0n) > maxPrice)
      throw new Error('Minimum price must not exceed the maximum price.');
    const parameters = Object.entries({
      asset: query.asset ?? '',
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
          <Field label="Minimum price" defaultValue={query.min_price ?? ''} isNumeric />
          <Field label="Maximum price" defaultValue={query.max_price ?? ''} isNumeric />
        </div>
      </Form>
    </div>
  );
}
