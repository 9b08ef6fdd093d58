import { ClientError, FormatError, VerificationError } from '@dervanta/sdk';

/**
 * The format characters that ordinary text requires: the tags of a subdivision flag, the joiners of
 * Persian text and emoji sequences, the Mongolian vowel separator, and the signs that precede numbers.
 */
const REQUIRED_FORMAT =
  /\u{1f3f4}[\u{e0030}-\u{e0039}\u{e0061}-\u{e007a}]{3,7}\u{e007f}|\u200c|\u200d|[\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\u180e]/u;

/**
 * Control characters, lone surrogates, line and paragraph separators, and format characters,
 * which include every bidirectional control. The first group captures a `REQUIRED_FORMAT`.
 */
const UNSAFE_CHARACTER = new RegExp(
  String.raw`(${REQUIRED_FORMAT.source})|[\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}]`,
  'gu',
);

/** The combining marks after the fourth on one letter, which would cover adjacent lines. */
const EXCESS_MARKS = /(?<=\p{M}{4})\p{M}+/gu;

const VISIBLE_CHARACTER = /[^\s\p{Default_Ignorable_Code_Point}\u2800]/u;

/** Maximum number of characters that a page shows of an error message. */
const MAX_MESSAGE_LENGTH = 600;

/** Replaces each character that could hide or reorder text with U+FFFD. */
export function sanitizeText(text: string): string {
  return text
    .replace(UNSAFE_CHARACTER, (_, format?: string) => format ?? '\ufffd')
    .replace(EXCESS_MARKS, '');
}

/** Returns the name of an item or a draw for display. The result is never blank. */
export function sanitizeName(name: string): string {
  const text = sanitizeText(name);
  return VISIBLE_CHARACTER.test(text) ? text : 'Unnamed';
}

/** Returns `message` as one sentence of limited length. */
export function sanitizeMessage(message: string): string {
  const text = sanitizeText(message.slice(0, MAX_MESSAGE_LENGTH)).trim();
  const ending = message.length > MAX_MESSAGE_LENGTH ? '…' : /[.!?]$/.test(text) ? '' : '.';
  return text.charAt(0).toUpperCase() + text.slice(1) + ending;
}

/** Returns the message of a thrown value for display. It never holds text that a node wrote. */
export function getErrorMessage(error: unknown): string {
  if (error instanceof ClientError && error.code !== 'not_found') {
    return error.cause instanceof VerificationError
      ? sanitizeMessage(error.cause.message)
      : 'No node gave a usable answer.';
  }
  // The path names the SDK's fields, which no form has.
  if (error instanceof FormatError && error.path[0] === 'operation')
    return sanitizeMessage(error.reason);
  return sanitizeMessage(error instanceof Error ? error.message : String(error));
}
