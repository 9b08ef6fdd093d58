import type { Page, PagedList } from '@dervanta/sdk';

/** Bounds the requests of one load, since a faulty node can serve empty pages without end. */
const MAX_EMPTY_PAGE_COUNT = 32;

/** Reads the page at `cursor`, and skips empty ones: a filtered page ends after a number of candidates. */
export async function readFilledPage<T>(
  list: Pick<PagedList<T>, 'getPage'>,
  cursor?: string,
): Promise<Page<T>> {
  let page = await list.getPage(cursor);
  for (let count = 0; count < MAX_EMPTY_PAGE_COUNT; count++) {
    if (page.entries.length > 0 || page.unsupportedIds || page.nextCursor === null) break;
    page = await list.getPage(page.nextCursor, page.height);
  }
  return page;
}
