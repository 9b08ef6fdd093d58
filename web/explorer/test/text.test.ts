import { type Budget, PERMISSIONS } from '@dervanta/sdk';
import { describe, expect, test } from 'vitest';

import { explainDelay, explainStall } from '../src/chain/health.js';
import { parseConfig } from '../src/config.js';
import {
  formatAverage,
  formatCoins,
  formatDuration,
  formatProbability,
  formatShare,
  formatTimestamp,
} from '../src/text/format.js';
import { listDeficiencies, listGrantWarnings } from '../src/text/grants.js';
import { parseInteger, parseSearchQuery, parseShare } from '../src/text/parse.js';
import { sanitizeMessage, sanitizeName } from '../src/text/sanitize.js';

const SCOTLAND_FLAG = '\u{1f3f4}\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}';
const HASH = '0123456789abcdef'.repeat(4);

describe('parseSearchQuery', () => {
  test.each([
    ['1200', undefined],
    [' #1,200 ', undefined],
    ['１２００', undefined],
    ['DRAW # 1 200', 'draw'],
    ['Account:1200', 'address'],
    ['height1200', 'block'],
    ['item/1200', 'item'],
    ['Prize table 1,200', 'table'],
    ['Table 1,200 by account 3', 'table'],
    ['Official collection 1200', 'collection'],
    ['Asset number: 1200', 'asset'],
    ['account 1,200 (you)', 'address'],
  ])('reads %j as an index', (text, kind) => {
    expect(parseSearchQuery(text)).toEqual({ index: 1200, kind });
  });

  test.each([
    HASH,
    `0X${HASH.toUpperCase()}\n`,
    `#${HASH}`,
    `tx 0x${HASH}`,
    `Public key ${HASH}`,
    `Transaction ID: ${HASH}`,
    `Recovery key\n${HASH}`,
    `Parent ID "${HASH}"`,
    HASH.replace(/.{8}/g, '$& '),
  ])('reads %j as a hash', (text) => {
    expect(parseSearchQuery(text)).toEqual({ hash: HASH });
  });

  test.each([
    '',
    'draw',
    '-1',
    '1.5',
    '1,5',
    '1e3',
    '0x10',
    '9007199254740992',
    HASH.slice(1),
    'constructor 1',
    'Dragons 7',
  ])('rejects %j', (text) => {
    expect(parseSearchQuery(text)).toBeUndefined();
  });
});

describe('the text of a grant', () => {
  const coins: Budget = { kind: { type: 'spending', asset: 0 }, amount: 9n };
  const createItemBudget = (amount: bigint): Budget => ({ kind: { type: 'items' }, amount });
  const describeSeller = (...budgets: Budget[]) =>
    listGrantWarnings({ permissions: ['sell'], counterparties: [2], budgets }).join(' ');

  test.each(PERMISSIONS)('names the missing budget of %s', (permission) => {
    expect(
      listDeficiencies({ permissions: [permission], counterparties: [2], budgets: [] }),
    ).toEqual([expect.stringContaining('needs a budget')]);
  });

  test('promises no listing once the budget of items is spent', () => {
    expect(describeSeller(coins, createItemBudget(1n))).toMatch(/can list 1 item .* can cancel/);
    expect(describeSeller(coins, createItemBudget(0n))).toMatch(
      /^It can cancel .* needs a budget of items to give up\.$/,
    );
  });

  test('says that a key without coins needs a sponsor', () => {
    expect(describeSeller(createItemBudget(1n))).toContain('only if a sponsor pays');
    expect(describeSeller(coins, createItemBudget(1n))).not.toContain('sponsor');
  });
});

describe('sanitizeName', () => {
  test.each([
    '\0',
    '\n',
    '\x1b',
    '\x85',
    '\u061c',
    '\u200b',
    '\u200f',
    '\u202e',
    '\u2028',
    '\u2066',
    '\ufeff',
    '\u{e0067}',
  ])('replaces %j', (character) => {
    expect(sanitizeName(`a${character}b`)).toBe('a\ufffdb');
  });

  test.each([
    'Épée <b>',
    'חרב',
    'می\u200cخواهم',
    '👩\u200d🚀',
    '伝説\u3000の剣',
    'lot\u00a04',
    '\u06dd١',
    SCOTLAND_FLAG,
  ])('keeps %j', (name) => {
    expect(sanitizeName(name)).toBe(name);
  });

  test('limits the marks on one letter', () => {
    expect(sanitizeName(`a${'\u0301'.repeat(60)}b`)).toBe(`a${'\u0301'.repeat(4)}b`);
  });

  test.each(['', '  ', '\u3164\u200d', '\u2800'])('labels the blank name %j', (name) => {
    expect(sanitizeName(name)).toBe('Unnamed');
  });
});

test('sanitizeMessage returns one sentence of limited length', () => {
  expect(sanitizeMessage('no\u202equorum')).toBe('No\ufffdquorum.');
  expect(sanitizeMessage('a'.repeat(20_000))).toHaveLength(601);
});

test('the largest amount and the largest close time keep their meaning', () => {
  const maximum = 2n ** 64n - 1n;
  expect(formatCoins(maximum)).toBe('18,446,744,073,709,551,615 coins');
  expect(parseInteger('18,446,744,073,709,551,615')).toBe(maximum);
  expect(formatTimestamp(maximum)).toBe('Far in the future');
  expect(formatDuration(Number(maximum))).toBe('584,542,046 years');
});

describe('parseConfig', () => {
  const origin = 'https://explorer.example';
  const config = { version: 1, chain_id: HASH.toUpperCase(), endpoints: ['/node'] };

  test('resolves paths against the origin', () => {
    expect(parseConfig(config, origin)).toEqual({
      chainId: HASH,
      endpoints: [`${origin}/node`],
      previousEndpoints: new Map(),
    });
  });

  test.each([
    [{ version: 2 }, 'version must be 1'],
    [{ chain_id: 'ab' }, 'chain_id must be 64 hex digits'],
    [{ endpoints: [] }, 'endpoints must be a list of 1 to 256 URLs'],
    [{ endpoints: ['node.example:7001'] }, 'endpoints[0] must be an http'],
    [{ endpoints: ['https://:secret@node.example'] }, 'must be a URL without credentials'],
    [{ endpoints: ['/node?key=secret'] }, 'must be a URL without a query'],
    [{ official_collections: ['1'] }, 'official_collections must be a list'],
    [{ faucet_url: 'javascript:0' }, 'faucet_url must be an http'],
  ])('names the invalid key in %j', (fields, message) => {
    expect(() => parseConfig({ ...config, ...fields }, origin)).toThrow(message);
  });
});

test('explainStall reports what most nodes at the verified height say', () => {
  const paused = { height: 7, state: 'paused', reason: 'beacon' } as const;
  const syncing = { height: 6, state: 'syncing', reason: null } as const;
  const liar = { height: 99, state: 'paused', reason: 'local_work' } as const;
  expect(explainStall([], 7).type).toBe('unreachable');
  expect(explainStall([syncing, syncing, paused], 7).type).toBe('paused');
  expect(explainStall([liar, paused, paused], 7)).toEqual({ type: 'paused', reason: 'beacon' });
  expect(explainStall([liar, syncing, syncing], 6).type).toBe('lagging');
});

test('explainDelay blames the clock only if most nodes run at the verified height', () => {
  const running = { height: 27, state: 'running', reason: null } as const;
  const paused = { height: 27, state: 'paused', reason: 'beacon' } as const;
  const lagging = { ...running, height: 7 };
  expect(explainDelay([running, running, lagging], 26)).toEqual({ type: 'delayed' });
  expect(explainDelay([running, running, lagging], 7)).toBeUndefined();
  expect(explainDelay([paused, paused, lagging], 27)?.type).toBe('paused');
});

test('an average is never rounded up', () => {
  expect(
    [499_500n, 1_498_500n, 1999n, 1050n, 1000n, 0n].map((total) => formatAverage(total, 100)),
  ).toEqual(['4,995', '14,985', '19.99', '10.5', '10', '0'].map((text) => `${text} coins`));
  expect([formatAverage(2n, 3), formatAverage(1n, 101), formatAverage(3n, 3)]).toEqual([
    '0.66 coins',
    'less than 0.01 coins',
    '1 coin',
  ]);
});

test('a pasted URL leads only to a path of the same origin', () => {
  const origin = 'https://explorer.example';
  expect(parseSearchQuery(`<${origin}//other.example/draw/1>`, origin)).toEqual({
    path: '/other.example/draw/1',
  });
  expect(parseSearchQuery('Explorer.example/draw/1?account=2', origin)).toEqual({
    path: '/draw/1?account=2',
  });
  expect(parseSearchQuery('explorer.example.org/draw/1', origin)).toBeUndefined();
  expect(parseSearchQuery('//other.example/draw/1', origin)).toBeUndefined();
});

test('a share keeps each millionth, and an ambiguous one is refused', () => {
  for (const sharePpm of [0, 1, 700, 25_000, 999_999, 1_000_000])
    expect(parseShare(formatShare(sharePpm))).toBe(sharePpm);
  expect(parseShare('.5')).toBe(5000);
  for (const text of ['', '.', '2,5', '100.1', '0.00001', '-1'])
    expect(parseShare(text)).toBeUndefined();
});

test('odds are rounded down', () => {
  expect([0.499, 2 / 3, 3 / 1000, 1 - 0.9].map(formatProbability)).toEqual([
    '1 in 2.01',
    '66.6%',
    '1 in 334',
    '1 in 10',
  ]);
});

test('only a certain win has a probability of 100%', () => {
  expect([1e-6, 1 / 1234, 0.4, 0.625, 0.99999, 1].map(formatProbability)).toEqual([
    '1 in 1,000,000',
    '1 in 1,234',
    '1 in 2.5',
    '62.5%',
    '99.9%',
    '100%',
  ]);
});
