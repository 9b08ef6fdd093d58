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

/** Normalizes `text`, and converts ".5" to "0.5" and "5." to "5". */
export function completeDecimal(text: string): string {
  return text
    .normalize('NFKC')
    .trim()
    .replace(/^\.(?=\d)/, '0.')
    .replace(/^([^.]+)\.$/, '$1');
}

/** Parses a percentage such as "2.5" or "2.5 %", and returns it in parts per million. */
export function parseShare(text: string): number | undefined {
  const [, digits] = /^(\d{1,3}(?:\.\d{1,4})?)\s*%?$/.exec(completeDecimal(text)) ?? [];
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

/** A keyword with the words that the site prints around it, as in "Prize table" and "Transaction ID:". */
const KEYWORD = new RegExp(
  `^(?:(?:(?:prize|official|unofficial)\\s+)?(${[...KIND_BY_KEYWORD.keys()].join('|')}|transaction|tx|key)(?:\\s+(?:id|number))?)?[\\s:/]*`,
);
/** Any label before an address, a hash or a key, whose form alone identifies its kind. */
const LABEL = /^(?:[\p{L}’']{1,20}[\s:]+){1,4}/u;
/** What the site prints after the number of a record. */
const INDEX_SUFFIX = /\s+(?:\(you|by account [\d,]+)$/;

/** Returns the path of `text` if that is a link to `origin`, with or without its scheme. */
function parseOwnLink(text: string, origin: string): string | undefined {
  const hasOnlyHost = text.toLowerCase().startsWith(`${new URL(origin).host}/`);
  const link = hasOnlyHost ? `//${text}` : text;
  const url = /^(https?:\/)?\//i.test(link) && URL.canParse(link, origin) && new URL(link, origin);
  // A path with two leading slashes would name another host.
  return url && url.origin === origin ? url.pathname.replace(/^\/+/, '/') + url.search : undefined;
}

/** Parses an address, a hash or a key. */
function parseIdentifier(text: string): SearchQuery | undefined {
  const value = text.replace(ENCLOSING_CHARACTERS, '');
  if (/^dv\d+-/.test(value)) return { address: value };
  const groupKey = parseHash(value, GROUP_KEY_BYTES);
  if (groupKey !== undefined) return { groupKey };
  const hash = parseHash(value);
  return hash === undefined ? undefined : { hash };
}

/** Parses the text of the search field: a link to `origin`, or an identifier after an optional label. */
export function parseSearchQuery(text: string, origin?: string): SearchQuery | undefined {
  const trimmed = text.normalize('NFKC').replace(ENCLOSING_CHARACTERS, '');
  const path = origin === undefined ? undefined : parseOwnLink(trimmed, origin);
  if (path !== undefined) return { path };
  const normalized = trimmed.toLowerCase();
  const [prefix = '', keyword = ''] = KEYWORD.exec(normalized) ?? [];
  const value = normalized.slice(prefix.length);
  const identifier = parseIdentifier(value) ?? parseIdentifier(normalized.replace(LABEL, ''));
  if (identifier) return identifier;
  const index = parseIndex(value.replace(INDEX_SUFFIX, '').replace(ENCLOSING_CHARACTERS, ''));
  return index === undefined ? undefined : { index, kind: KIND_BY_KEYWORD.get(keyword) };
}
