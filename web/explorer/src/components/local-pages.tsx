import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';

import { formatNumber } from '../text/format.js';
import { Icon } from './icon.js';

const PAGE_SIZE = 10;

interface LocalPagesProps<T> {
  /** A plural noun for the entries. */
  label: string;
  entries: T[];
  renderEntry: (entry: T, index: number) => ComponentChildren;
}

/** A list that is in memory, of which the document holds one page. */
export function LocalPages<T>({ label, entries, renderEntry }: LocalPagesProps<T>) {
  const [requestedPage, setRequestedPage] = useState(1);
  const pageCount = Math.ceil(entries.length / PAGE_SIZE);
  if (pageCount === 0) return null;
  const page = Math.min(Math.max(requestedPage, 1), pageCount);
  const offset = (page - 1) * PAGE_SIZE;
  return (
    <>
      <ol class="entries">
        {entries.slice(offset, offset + PAGE_SIZE).map((entry, index) => (
          <li key={offset + index}>{renderEntry(entry, offset + index)}</li>
        ))}
      </ol>
      {pageCount > 1 && (
        <div class="row pagination">
          <button
            aria-label={`Previous ${label}`}
            aria-disabled={page === 1}
            onClick={() => setRequestedPage(page - 1)}
          >
            <Icon name="previous" />
          </button>
          <input
            type="number"
            aria-label={`Page of ${label}`}
            min={1}
            max={pageCount}
            value={page}
            onChange={({ currentTarget }) =>
              setRequestedPage(Math.floor(currentTarget.valueAsNumber) || 1)
            }
          />
          <span class="muted small">of {formatNumber(pageCount)}</span>
          <button
            aria-label={`Next ${label}`}
            aria-disabled={page === pageCount}
            onClick={() => setRequestedPage(page + 1)}
          >
            <Icon name="next" />
          </button>
        </div>
      )}
    </>
  );
}
