import { type Acceptance, COIN, type Offer, type OfferTarget, type WithId } from '@dervanta/sdk';
import { useEffect } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { classifyFailure } from '../chain/failure.js';
import { useExpiryStatus } from '../chain/use-expiry.js';
import { useQuery } from '../chain/use-query.js';
import { AssetSelect, OtherAssets } from '../components/asset-choice.js';
import { describeExpiry, UntilExpiry } from '../components/expiry.js';
import { Disclosure, Field, Form } from '../components/form.js';
import { MAX_U32, readCount } from '../components/form-values.js';
import { VerifiedItem } from '../components/item.js';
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
import { IndexLink, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount, formatNumber } from '../text/format.js';
import { describeListing, describeProceeds, formatAmount, formatAsset } from '../text/market.js';
import { parseIndex } from '../text/parse.js';
import {
  ActionForm,
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  useRecordRedirect,
} from '../wallet/action-form.js';

const BEST_OFFER_COUNT = 5;

export function renderOfferRow(offer: WithId<Offer>) {
  return <OfferRow key={offer.id} {...offer} />;
}

function OfferRow({ id, bidder, terms, remainingQuantity }: WithId<Offer>) {
  const { target } = terms;
  return (
    <li>
      <div>
        <UntilExpiry noun="offer" expiryTimeMs={terms.expiryTimeMs}>
          <p>{describeListing(terms)}</p>
        </UntilExpiry>
        <p class="muted small">
          <IndexLink kind="offer" index={id} /> by <IndexLink kind="address" index={bidder} /> for{' '}
          {target.type === 'collection' && `${formatCount(remainingQuantity, 'item')} of `}
          <IndexLink kind={target.type} index={target.id} />
        </p>
      </div>
    </li>
  );
}

/** The best offers for `target` in the asset of the URL. An item's owner can accept the first. */
export function BestOffers({
  target,
  isOwner = false,
}: {
  target: OfferTarget;
  isOwner?: boolean;
}) {
  const { client, player } = useExplorer();
  const { path, query, route } = useLocation();
  const asset = parseIndex(query.asset ?? '') ?? COIN;
  const renderOffers = (asset: number) => (
    <div key={asset} class="stack">
      <PagedView
        listKey={`${target.id}/${asset}`}
        openList={(options) => client.unverified.listOffers(target, asset, options)}
        renderEntry={renderOfferRow}
        layout="entries"
        emptyText={`There is no offer in ${formatAsset(asset)}.`}
        previewLength={BEST_OFFER_COUNT}
      />
      {isOwner && <BestOfferForm item={target.id} asset={asset} />}
    </div>
  );
  return (
    <Section
      title="Best offers"
      trust="reported"
      action={
        player && !isOwner && <a href={`/${target.type}/${target.id}/offer`}>Make an offer</a>
      }
    >
      {renderOffers(asset)}
      {asset === COIN && (
        <OtherAssets
          listKey={String(target.id)}
          openList={(other, options) => client.unverified.listOffers(target, other, options)}
        >
          {renderOffers}
        </OtherAssets>
      )}
      <Disclosure title="Offers in another asset">
        <Form
          submitLabel="Show the offers"
          isPrimary={false}
          onSubmit={(values) => route(`${path}?asset=${readAsset(values, 'Asset of the offers')}`)}
        >
          <AssetSelect label="Asset of the offers" asset={asset} />
        </Form>
      </Disclosure>
    </Section>
  );
}

function requestSale(sale: Acceptance, signer: number): TransactionRequest {
  return {
    createSteps: () => [{ signer, operation: sale.operation }],
    renderDetails: () => (
      <p class="small">The sale pays you {describeProceeds(sale.operation.asset, sale)}.</p>
    ),
  };
}

function BestOfferForm({ item, asset }: { item: number; asset: number }) {
  const { client, monitor, player } = useExplorer();
  const query = useQuery(
    (signal) => client.findBestOffer(item, asset, { signal }),
    [item, asset],
    'live',
  );
  const sale = query.status === 'ready' ? query.value : undefined;
  const isOpen = useExpiryStatus(sale?.offer.terms.expiryTimeMs) === 'unexpired';
  // A suspension changes no record, so the query would not find the next offer by itself.
  useEffect(() => {
    if (!isOpen) query.retryQuery();
  }, [monitor.height.value]);
  if (!sale || !isOpen) return null;
  if (sale.offer.bidder === player?.account.value)
    return <p class="muted">The best offer is your own. Open another one to sell to it.</p>;
  return (
    <RequestForm
      submitLabel="Sell to the best offer"
      termsKey={`${sale.operation.offer}/${sale.proceeds}`}
      createRequest={(_, signer) => requestSale(sale, signer)}
    >
      <p>
        You receive <strong>{formatAmount(asset, sale.proceeds)}</strong>.
      </p>
    </RequestForm>
  );
}

export function OfferPage({ index }: { index: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getOffer(index, { signal }), [index], 'live');
  return (
    <Page title={`Offer ${formatNumber(index)}`}>
      {query.status === 'failed' && classifyFailure(query.error) === 'absent' ? (
        <Section title="Not open" trust="verified">
          <p>The offer is filled, cancelled or expired, or was never made.</p>
        </Section>
      ) : (
        <QueryView query={query}>
          {({ height, value: offer, value: { terms } }) => (
            <div class="columns">
              <Section title="Terms" trust="verified">
                <dl class="facts">
                  <Fact label="Buys">
                    {terms.target.type === 'collection' &&
                      `${formatCount(offer.remainingQuantity, 'item')} with a number below ${formatNumber(offer.itemCount)}, of `}
                    <IndexLink kind={terms.target.type} index={terms.target.id} />
                  </Fact>
                  <Fact label="Price of each">{describeListing(terms)}</Fact>
                  <Fact label="Bidder">
                    <IndexLink kind="address" index={offer.bidder} />
                  </Fact>
                  <StateHeightFact height={height} />
                </dl>
              </Section>
              <OfferActions index={index} offer={offer} />
            </div>
          )}
        </QueryView>
      )}
    </Page>
  );
}

function OfferActions({
  index,
  offer: { bidder, terms, remainingQuantity },
}: {
  index: number;
  offer: Offer;
}) {
  const { client, player } = useExplorer();
  const status = useExpiryStatus(terms.expiryTimeMs);
  async function createRequest(values: FormData, signer: number) {
    const item = readCount(values, 'Item number', 0, Number.MAX_SAFE_INTEGER);
    const sale = await client.findAcceptance(item, index);
    if (!sale) throw new Error(`The offer has ended, or does not buy item ${formatNumber(item)}.`);
    return requestSale(sale, signer);
  }
  const expiryNotice = status !== 'unexpired' && (
    <Notice tone="neutral" title="Nobody can accept the offer">
      <p>The {describeExpiry('offer', status)}.</p>
    </Notice>
  );
  const isOwn = bidder === player?.account.value;
  if (expiryNotice && !isOwn) return expiryNotice;
  return isOwn ? (
    <Section title="Your offer">
      {expiryNotice}
      <ActionForm
        submitLabel="Cancel the offer"
        termsKey={String(remainingQuantity)}
        isPrimary={false}
        renderDetails={() => (
          <p class="small">
            The offer returns {formatAmount(terms.asset, terms.price * BigInt(remainingQuantity))}{' '}
            to you
            {remainingQuantity > 1 && ', less the price of any item that it buys first'}.
          </p>
        )}
        createOperation={() => ({ type: 'cancel_offer', offer: index })}
      />
    </Section>
  ) : (
    <ActionSection title="Accept the offer">
      <RequestForm submitLabel="Sell the item" createRequest={createRequest}>
        <Field
          label="Item number"
          defaultValue={terms.target.type === 'item' ? String(terms.target.id) : ''}
          isNumeric
        />
      </RequestForm>
    </ActionSection>
  );
}

export function CreateOfferPage({ target }: { target: OfferTarget }) {
  const [{ client }, openRecord] = [useExplorer(), useRecordRedirect()];
  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const asset = readAsset(values);
    const terms = {
      target,
      asset,
      price: await readUnits(values, 'Price of each item', asset),
      quantity: target.type === 'item' ? 1 : readCount(values, 'Number of items', 1, MAX_U32),
      expiryTimeMs: await readExpiry(values, client),
      commission: readCommission(values, client.chainId),
    };
    return {
      createSteps: () => [{ signer, operation: { type: 'create_offer', ...terms } }],
      renderDetails: () =>
        target.type === 'item' ? (
          <VerifiedItem id={target.id} />
        ) : (
          <p class="small">It buys only items that exist already.</p>
        ),
      onApplied: openRecord,
    };
  }
  return (
    <Page
      title="Make an offer"
      subtitle={
        <>
          Your offer for <IndexLink kind={target.type} index={target.id} /> holds the price until it
          is accepted, cancelled or expired.
        </>
      }
    >
      <div class="columns">
        <ReadOnlyState />
        <ActionSection title="Terms">
          <RequestForm submitLabel="Make the offer" createRequest={createRequest}>
            <div class="field-row">
              <Field label="Price of each item" />
              {target.type === 'collection' && (
                <Field label="Number of items" defaultValue="1" isNumeric />
              )}
              <Field label={DURATION_LABEL} defaultValue="24" isNumeric />
            </div>
            <AssetField />
            <Disclosure title="Commission">
              <CommissionFields />
            </Disclosure>
          </RequestForm>
        </ActionSection>
      </div>
    </Page>
  );
}
