import { expect, test } from 'vitest';

import { readFilledPage } from '../src/chain/pages.js';

function createList(emptyPageCount: number) {
  return {
    getPage(cursor?: string | null) {
      const index = Number(cursor ?? 0);
      const [entries, nextCursor] = index < emptyPageCount ? [[], String(index + 1)] : [[7], null];
      return Promise.resolve({ height: 1, firstHeight: null, entries, nextCursor });
    },
  };
}

test('a list shows the entries behind its empty pages', async () => {
  expect(await readFilledPage(createList(3))).toMatchObject({ entries: [7], nextCursor: null });
});

test('endless empty pages end a load with a cursor', async () => {
  expect(await readFilledPage(createList(Infinity))).toMatchObject({
    entries: [],
    nextCursor: '33',
  });
});
