import { useEffect, useState } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { findMatches, type Gap, searchCount, SEARCHED_BLOCK_COUNT } from '../chain/search.js';
import { useQuery } from '../chain/use-query.js';
import { Icon } from '../components/icon.js';
import { Page } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';
import { parseSearchQuery, type SearchQuery } from '../text/parse.js';
import { NameSearch } from './search-names.js';

const TEXT_BY_CAUSE: Partial<Record<Gap['cause'], string>> = {
  too_many: 'there are too many to read',
  not_indexed: 'no node of this site keeps the index',
  pruned: 'the nodes no longer keep all of them',
  false_answer: 'a node’s answer contradicts the chain',
};

export function SearchPage() {
  return <SearchResults text={useLocation().query.q ?? ''} />;
}

export function SearchResults({ text }: { text: string }) {
  const searchQuery = parseSearchQuery(text, location.origin);
  const key = `${searchCount.value}/${text}`;
  return searchQuery ? (
    <IdentifierSearch key={key} searchQuery={searchQuery} />
  ) : (
    <NameSearch key={key} text={text} />
  );
}

/** Lists the pages that match `searchQuery`, or opens the only one. */
function IdentifierSearch({ searchQuery }: { searchQuery: SearchQuery }) {
  const { client, monitor } = useExplorer();
  const { route } = useLocation();
  const [attemptIndex, setAttemptIndex] = useState(0);
  const query = useQuery(
    async (signal) => ({
      ...(await findMatches(client, searchQuery, signal)),
      height: client.highestHeight,
    }),
    [attemptIndex],
  );
  // The first answers may have come from a node that lags, so an empty result is checked once more.
  const isOutdated =
    query.status === 'ready' &&
    query.value.matches.length + query.value.gaps.length === 0 &&
    (monitor.height.value ?? 0) > query.value.height;
  useEffect(() => {
    if (isOutdated) setAttemptIndex(1);
  }, [isOutdated]);
  const onlyHref =
    query.status === 'ready' && query.value.matches.length === 1
      ? query.value.matches[0]?.href
      : undefined;
  useEffect(() => {
    if (onlyHref !== undefined) route(onlyHref, true);
  }, [onlyHref]);

  return (
    <Page title="Search">
      <QueryView query={query}>
        {({ matches, gaps, height }) =>
          gaps.length > 0 ? (
            <IncompleteSearch gaps={gaps} onRetry={query.retryQuery} />
          ) : matches.length === 0 ? (
            <div role="status">
              <Notice tone="neutral" title="Nothing matches">
                <p>The search covers the chain up to block {formatNumber(height)}.</p>
                <p>
                  Enter a number such as “12” or “draw 12”, an address, a transaction ID, a public
                  key, or the ID of one of the last {SEARCHED_BLOCK_COUNT} blocks.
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

function IncompleteSearch({ gaps, onRetry }: { gaps: Gap[]; onRetry: () => void }) {
  return (
    <div role="status">
      <Notice tone="warning" title="The search is incomplete">
        <p>A match may be among what could not be searched.</p>
        <ul>
          {gaps.map(({ subject, cause }) => (
            <li key={subject}>
              {subject}: {TEXT_BY_CAUSE[cause] ?? 'a node gave no usable answer'}.
            </li>
          ))}
        </ul>
        <p>
          <button onClick={onRetry}>Try again</button>
        </p>
      </Notice>
    </div>
  );
}
