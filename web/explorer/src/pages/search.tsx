import { useEffect } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { findMatches, SEARCHED_BLOCK_COUNT } from '../chain/search.js';
import { useQuery } from '../chain/use-query.js';
import { Icon } from '../components/icon.js';
import { Page } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { parseSearchQuery } from '../text/parse.js';

export function SearchPage() {
  return <SearchResults text={useLocation().query.q ?? ''} />;
}

/** Lists the pages that match `text`, or opens the only one. */
export function SearchResults({ text }: { text: string }) {
  const { client } = useExplorer();
  const { route } = useLocation();
  const query = useQuery(
    async (signal) => {
      const searchQuery = parseSearchQuery(text);
      return searchQuery ? findMatches(client, searchQuery, signal) : [];
    },
    [text],
  );
  const onlyHref =
    query.status === 'ready' && query.value.length === 1 ? query.value[0]?.href : undefined;
  useEffect(() => {
    if (onlyHref !== undefined) route(onlyHref, true);
  }, [onlyHref]);

  return (
    <Page title="Search">
      <QueryView query={query}>
        {(matches) =>
          matches.length === 0 ? (
            <div role="status">
              <Notice tone="neutral" title="Nothing matches">
                <p>
                  Enter a number such as “12” or “draw 12”, a transaction ID, a public key, or the
                  ID of one of the last {SEARCHED_BLOCK_COUNT} blocks.
                </p>
              </Notice>
            </div>
          ) : (
            <ul class="tiles">
              {matches.map(({ href, label }) => (
                <li key={href}>
                  <a class="card tile row spread" href={href}>
                    <strong>{label}</strong>
                    <Icon name="next" />
                  </a>
                </li>
              ))}
            </ul>
          )
        }
      </QueryView>
    </Page>
  );
}
