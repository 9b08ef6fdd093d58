/** Decimal digits, optionally in groups of three. "1,5" is ambiguous and does not match. */
const INTEGER = /^(?:\d{1,20}|\d{1,3}(?:[,_ ]\d{3}){1,6})$/;

/** Parses a non-negative integer as people type it: "12", " #12 ", "1,200" or "1 200". */
export function parseInteger(text: string): bigint | undefined {
  const digits = text.normalize('NFKC').trim().replace(/^#\s*/, '');
  return INTEGER.test(digits) ? BigInt(digits.replace(/\D/g, '')) : undefined;
}

/** Parses a height or the index of a record. */
export function parseIndex(text: string): number | undefined {
  const value = parseInteger(text);
  return value !== undefined && value <= Number.MAX_SAFE_INTEGER ? Number(value) : undefined;
}

/** Parses 32 bytes of hex in any case, with an optional "0x" or "#", and ignores white space. */
export function parseHash(text: string): string | undefined {
  const hex = text
    .toLowerCase()
    .replace(/\s/g, '')
    .replace(/^#?(?:0x)?/, '');
  return /^[0-9a-f]{64}$/.test(hex) ? hex : undefined;
}

/** The kinds of object that have a page at `/{kind}/{index}`. */
export type IndexKind = 'block' | 'beacon' | 'address' | 'item' | 'draw' | 'group';

/** A parsed search. An index without a `kind` can match an object of each kind. */
export type SearchQuery = { index: number; kind: IndexKind | undefined } | { hash: string };

const KIND_BY_KEYWORD = new Map<string, IndexKind>([
  ['block', 'block'],
  ['height', 'block'],
  ['beacon', 'beacon'],
  ['account', 'address'],
  ['address', 'address'],
  ['item', 'item'],
  ['draw', 'draw'],
  ['group', 'group'],
]);

const KEYWORD = new RegExp(
  `^(${[...KIND_BY_KEYWORD.keys()].join('|')}|transaction|tx|key)?[\\s:/]*`,
);

/** Parses the text of the search field: an index or a hash, after an optional keyword. */
export function parseSearchQuery(text: string): SearchQuery | undefined {
  const normalized = text.normalize('NFKC').trim().toLowerCase();
  const [prefix = '', keyword = ''] = KEYWORD.exec(normalized) ?? [];
  const value = normalized.slice(prefix.length);
  const hash = parseHash(value);
  if (hash !== undefined) return { hash };
  const index = parseIndex(value);
  return index === undefined ? undefined : { index, kind: KIND_BY_KEYWORD.get(keyword) };
}
