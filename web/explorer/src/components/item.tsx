/** What identifies an item. Its name cannot imitate the badge or the emblem, which follow from IDs. */

import type { Edition, Item, WithId } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';
import { Emblem } from './emblem.js';
import { QueryView } from './query-view.js';
import { Badge } from './status.js';
import { Name } from './values.js';

export function CollectionBadge({ collection }: { collection: number | undefined }) {
  const { collections } = useExplorer();
  if (collection === undefined) return <Badge tone="neutral">No collection</Badge>;
  const isOfficial = collections.isOfficial(collection);
  if (isOfficial === undefined)
    return <Badge tone="info">Collection {formatNumber(collection)}</Badge>;
  return (
    <Badge tone={isOfficial ? 'success' : 'warning'}>
      {isOfficial ? 'Official' : 'Unofficial'} collection {formatNumber(collection)}
    </Badge>
  );
}

export function ItemEmblem({ item: { id, edition } }: { item: WithId<Item> }) {
  return <Emblem index={edition?.collection ?? id} isCollection={edition !== null} />;
}

export function ItemName({ item: { name, edition } }: { item: Item }) {
  return edition ? <EditionName {...edition} /> : <Name name={name} />;
}

export function useCollectionTerms(collection: number) {
  const { collections } = useExplorer();
  return useQuery(() => collections.getTerms(collection), [collection]);
}

function EditionName({ collection, serial }: Edition) {
  const query = useCollectionTerms(collection);
  return (
    <span class="edition-name" aria-busy={query.status === 'loading'}>
      {query.status === 'ready' && <Name name={query.value.name} />}{' '}
      <span class="muted nowrap">#{formatNumber(serial)}</span>
    </span>
  );
}

/** The emblem, name, collection and issuer of `item`. */
export function ItemIdentity({ item }: { item: WithId<Item> }) {
  return (
    <span class="identity">
      <ItemEmblem item={item} />
      <span>
        <ItemName item={item} />
        <CollectionBadge collection={item.edition?.collection} />
        <span class="muted small">
          Item {formatNumber(item.id)} by account {formatNumber(item.issuer)}
        </span>
      </span>
    </span>
  );
}

/** The identity of the item `id` from a proof, for wherever a visitor decides about it. */
export function VerifiedItem({ id }: { id: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getItem(id, { signal }), [id]);
  return (
    <QueryView query={query}>
      {({ value }) =>
        value.owner.type === 'burned' ? (
          <p class="muted small">The item is burned.</p>
        ) : (
          <ItemIdentity item={{ ...value, id }} />
        )
      }
    </QueryView>
  );
}
