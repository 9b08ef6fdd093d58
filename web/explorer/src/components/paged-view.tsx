import type { HistoryOptions, PagedList } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useLocation } from 'preact-iso/router';

import { readLongestHistory } from '../chain/history.js';
import { readFilledPage } from '../chain/pages.js';
import { useQuery } from '../chain/use-query.js';
import { formatCount, formatNumber } from '../text/format.js';
import { Icon } from './icon.js';
import { QueryView } from './query-view.js';
import { EmptyState } from './status.js';

const PAGE_SIZE = 24;

export type PageOptions = HistoryOptions & { limit: number };

interface PagedViewProps<T> {
  /** Identifies the list. Another value loads it again. */
  listKey: string;
  openList: (options: PageOptions) => Pick<PagedList<T>, 'getPage'>;
  renderEntry: (entry: T) => ComponentChildren;
  layout: 'tiles' | 'entries';
  emptyText: string;
  /** Shows only this many entries, without pagination. */
  previewLength?: number;
  /** Whether changes of the ledger leave the list as it is. */
  isStatic?: boolean;
}

/** One page of a list. The cursor is in the URL, so links and the back button keep the position. */
export function PagedView<T>(props: PagedViewProps<T>) {
  const { listKey, openList, renderEntry, layout, emptyText, previewLength, isStatic } = props;
  const { path, query: parameters } = useLocation();
  const { cursor: urlCursor, ...otherParameters } = parameters;
  const cursor = previewLength === undefined ? urlCursor : undefined;
  const query = useQuery(
    (signal) =>
      readLongestHistory((fromHeight) =>
        readFilledPage(
          openList({
            limit: previewLength ?? PAGE_SIZE,
            signal,
            ...(fromHeight !== undefined && { fromHeight }),
          }),
          cursor,
        ),
      ),
    [listKey, cursor],
    isStatic ? 'once' : 'live',
  );
  const getHref = (values: Record<string, string>) =>
    `${path}?${String(new URLSearchParams(values))}`.replace(/\?$/, '');

  return (
    <QueryView query={query}>
      {({ entries, nextCursor, firstHeight, unsupportedIds }) => (
        <>
          {entries.length === 0 && !unsupportedIds ? (
            <EmptyState>
              {nextCursor !== null
                ? 'This page has no entries, but the list continues.'
                : cursor === undefined
                  ? emptyText
                  : 'The list has no further entries.'}
            </EmptyState>
          ) : (
            <ul class={layout}>{entries.map(renderEntry)}</ul>
          )}
          {unsupportedIds && (
            <p class="muted small">
              This page omits {formatCount(unsupportedIds.length, 'record')} with rules that the
              explorer does not support.
            </p>
          )}
          {nextCursor === null && firstHeight != null && firstHeight > 1 && (
            <p class="muted small">
              The node has no entries from before block {formatNumber(firstHeight)}.
            </p>
          )}
          {previewLength === undefined && (cursor !== undefined || nextCursor !== null) && (
            <nav class="row pagination" aria-label="Pages">
              {cursor !== undefined && (
                <a class="button" href={getHref(otherParameters)}>
                  First page
                </a>
              )}
              {nextCursor !== null && (
                <a class="button" href={getHref({ ...otherParameters, cursor: nextCursor })}>
                  Next page
                  <Icon name="next" />
                </a>
              )}
            </nav>
          )}
        </>
      )}
    </QueryView>
  );
}
