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

/** Parses a percentage such as "2.5" or "2.5 %", and returns it in parts per million. */
export function parseShare(text: string): number | undefined {
  const [, digits] = /^(\d{1,3}(?:\.\d{1,4})?)\s*%?$/.exec(text.normalize('NFKC').trim()) ?? [];
  return Number(digits) <= 100 ? Math.round(Number(digits) * 10_000) : undefined;
}

/** Parses `byteCount` bytes of hex in any case, with an optional "0x" or "#", and ignores white space. */
export function parseHash(text: string, byteCount = 32): string | undefined {
  const hex = text
    .toLowerCase()
    .replace(/\s/g, '')
    .replace(/^#?(?:0x)?/, '');
  return hex.length === 2 * byteCount && /^[0-9a-f]*$/.test(hex) ? hex : undefined;
}

/** The kinds of object that have a page at `/{kind}/{index}`. */
export type IndexKind =
  | 'block'
  | 'beacon'
  | 'address'
  | 'item'
  | 'draw'
  | 'collection'
  | 'asset'
  | 'table'
  | 'offer'
  | 'group'
  | 'validator';

/** A parsed search. An index without a `kind` can match an object of each kind. */
export type SearchQuery =
  | { index: number; kind: IndexKind | undefined }
  | { hash: string }
  | { groupKey: string }
  | { address: string }
  | { path: string };

const GROUP_KEY_BYTES = 96;
/** Quotes, brackets and punctuation that are copied together with a value. */
const ENCLOSING_CHARACTERS = /^[\s"'`“”‘’«»<([]+|[\s"'`“”‘’«»>)\],.;]+$/g;

const KIND_BY_KEYWORD = new Map<string, IndexKind>([
  ['block', 'block'],
  ['height', 'block'],
  ['beacon', 'beacon'],
  ['account', 'address'],
  ['address', 'address'],
  ['item', 'item'],
  ['draw', 'draw'],
  ['collection', 'collection'],
  ['asset', 'asset'],
  ['table', 'table'],
  ['offer', 'offer'],
  ['group', 'group'],
  ['validator', 'validator'],
]);

const KEYWORD = new RegExp(
  `^(${[...KIND_BY_KEYWORD.keys()].join('|')}|transaction|tx|key)?[\\s:/]*`,
);

/** Parses the text of the search field: a URL of `origin`, or an identifier after an optional keyword. */
export function parseSearchQuery(text: string, origin?: string): SearchQuery | undefined {
  const trimmed = text.normalize('NFKC').replace(ENCLOSING_CHARACTERS, '');
  const url =
    /^(https?:\/)?\//i.test(trimmed) && URL.canParse(trimmed, origin) && new URL(trimmed, origin);
  // A path with two leading slashes would name another host.
  if (url && url.origin === origin) return { path: url.pathname.replace(/^\/+/, '/') + url.search };
  const normalized = trimmed.toLowerCase();
  const [prefix = '', keyword = ''] = KEYWORD.exec(normalized) ?? [];
  const value = normalized.slice(prefix.length).replace(ENCLOSING_CHARACTERS, '');
  if (/^dv\d+-/.test(value)) return { address: value };
  const groupKey = parseHash(value, GROUP_KEY_BYTES);
  if (groupKey !== undefined) return { groupKey };
  const hash = parseHash(value);
  if (hash !== undefined) return { hash };
  const index = parseIndex(value);
  return index === undefined ? undefined : { index, kind: KIND_BY_KEYWORD.get(keyword) };
}
