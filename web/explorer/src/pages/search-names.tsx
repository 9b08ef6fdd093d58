import { useQuery } from '../chain/use-query.js';
import { Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { EmptyState, Notice } from '../components/status.js';
import { renderCollectionTile, renderDrawTile, renderItemTile } from '../components/tiles.js';
import { useExplorer } from '../context.js';

/** Nodes have no index of names, so a search reads this many entries of each list. */
const SEARCHED_ENTRY_COUNT = 200;

function normalizeName(name: string): string {
  return name
    .normalize('NFKD')
    .toLowerCase()
    .replace(/[\s\p{M}\p{P}]/gu, '');
}

function containsName(name: string, text: string): boolean {
  const searchedName = normalizeName(text);
  return searchedName !== '' && normalizeName(name).includes(searchedName);
}

/** Lists records whose name contains `text`. It never opens one, since a name identifies nothing. */
export function NameSearch({ text }: { text: string }) {
  const {
    client: { unverified },
    player,
  } = useExplorer();
  const account = player?.account.value;
  const query = useQuery(
    async (signal) => {
      const options = { limit: SEARCHED_ENTRY_COUNT, signal };
      const [collections, draws, listings, ownItems] = await Promise.all([
        unverified.listCollections(options).getPage(),
        unverified.listDraws({ ...options, status: 'open' }).getPage(),
        unverified.listListings(options).getPage(),
        account === undefined
          ? { entries: [] }
          : unverified.listAccountItems(account, options).getPage(),
      ]);
      const items = new Map(
        [...ownItems.entries, ...listings.entries].map((item) => [item.id, item]),
      );
      const hasName = ({ name }: { name: string }) => containsName(name, text);
      // An item of a collection appears under that name with a serial number.
      const collectionName = text.replace(/#?\s*[\d,]+\W*$/, '');
      return Object.entries({
        Collections: collections.entries
          .filter(({ terms }) => containsName(terms.name, collectionName))
          .map(renderCollectionTile),
        Draws: draws.entries.filter(({ terms }) => hasName(terms)).map(renderDrawTile),
        Items: [...items.values()].filter(hasName).map(renderItemTile),
      }).filter(([, tiles]) => tiles.length > 0);
    },
    [text, account],
  );
  return (
    <Page title="Search">
      <Notice tone="neutral" title="A search by name is incomplete">
        <p>
          It covers up to {SEARCHED_ENTRY_COUNT} each of the collections, the open draws, the items
          for sale and your items. Anybody can copy a name. For an exact match, enter a number such
          as “item 12”, an address, an ID or a key.
        </p>
      </Notice>
      <QueryView query={query}>
        {(sections) =>
          sections.length === 0 ? (
            <EmptyState>None of those has this name.</EmptyState>
          ) : (
            sections.map(([title, tiles]) => (
              <Section key={title} title={title} trust="reported" isPlain>
                <ul class="tiles">{tiles}</ul>
              </Section>
            ))
          )
        }
      </QueryView>
    </Page>
  );
}
