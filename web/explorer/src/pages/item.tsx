import { useState } from 'preact/hooks';

import { useQuery } from '../chain/use-query.js';
import { Emblem } from '../components/emblem.js';
import { Field } from '../components/form.js';
import { Fact, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { IndexLink, Name, OwnerLink, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatNumber } from '../text/format.js';
import { ActionForm, ActionSection, readAmount, readIndex } from '../wallet/action-form.js';

export function ItemPage({ index }: { index: number }) {
  const { client, player } = useExplorer();
  const query = useQuery((signal) => client.getItem(index, { signal }), [index], 'live');
  // A purchase signs the price that the visitor accepted, which no update of the page changes.
  const [acceptedPrice, setAcceptedPrice] = useState<bigint | null>(null);
  const price = query.status === 'ready' ? query.value.value.price : null;
  if (acceptedPrice === null && price !== null) setAcceptedPrice(price);
  const account = player?.account.value;
  const title = `Item ${formatNumber(index)}`;
  const header = query.status === 'ready' &&
    query.value.value.owner.type !== 'burned' && {
      heading: <Name name={query.value.value.name} />,
      subtitle: title,
      emblem: <Emblem index={index} />,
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
              <Section title="Ownership" trust="verified">
                <dl class="facts">
                  <Fact label="Owner">
                    <OwnerLink owner={item.owner} />
                  </Fact>
                  <Fact label="Price">
                    {item.price === null ? 'Not for sale' : formatCoins(item.price)}
                  </Fact>
                  <Fact label="Minted by">
                    <IndexLink kind="address" index={item.issuer} />
                  </Fact>
                  <StateHeightFact height={height} />
                </dl>
              </Section>
              {item.owner.type === 'account' && item.owner.id === account ? (
                <OwnerActions item={index} isListed={item.price !== null} />
              ) : (
                item.price !== null && (
                  <Purchase
                    item={index}
                    price={item.price}
                    acceptedPrice={acceptedPrice ?? item.price}
                    onAccept={setAcceptedPrice}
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

interface PurchaseProps {
  item: number;
  price: bigint;
  acceptedPrice: bigint;
  onAccept: (price: bigint) => void;
}

function Purchase({ item, price, acceptedPrice, onAccept }: PurchaseProps) {
  return (
    <ActionSection title="Buy this item">
      <p class="muted">Anybody can mint an item with any name, so check who minted this one.</p>
      <ActionForm
        submitLabel={`Buy for ${formatCoins(acceptedPrice)}`}
        isDisabled={price !== acceptedPrice}
        createOperation={() => ({ type: 'buy_item', item, price: acceptedPrice })}
      />
      {price !== acceptedPrice && (
        <div role="alert">
          <Notice tone="warning" title="The price has changed">
            <p>The seller now asks {formatCoins(price)}.</p>
            <p>
              <button onClick={() => onAccept(price)}>Use the new price</button>
            </p>
          </Notice>
        </div>
      )}
    </ActionSection>
  );
}

function OwnerActions({ item, isListed }: { item: number; isListed: boolean }) {
  return (
    <div class="stack wide">
      <Section title="Sell">
        <ActionForm
          submitLabel={isListed ? 'Change the price' : 'List for sale'}
          createOperation={(values) => ({
            type: 'list_item',
            item,
            price: readAmount(values, 'Price in coins'),
          })}
        >
          <Field label="Price in coins" isNumeric />
        </ActionForm>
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
            recipient: readIndex(values, 'Recipient account'),
          })}
        >
          <Field label="Recipient account" isNumeric />
        </ActionForm>
      </Section>
      <Section title="Burn">
        <ActionForm
          submitLabel="Burn the item"
          isPrimary={false}
          warning={{
            title: 'This destroys the item',
            content: 'Nobody can restore it, and you receive nothing for it.',
            confirmLabel: 'Destroy it',
          }}
          createOperation={() => ({ type: 'burn_item', item })}
        />
      </Section>
    </div>
  );
}
