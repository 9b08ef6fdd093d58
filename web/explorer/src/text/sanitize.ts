import { ClientError, VerificationError } from '@dervanta/sdk';

/**
 * Control characters, lone surrogates, line and paragraph separators, and format characters,
 * which include every bidirectional control. The joiners U+200C and U+200D stay, because Persian
 * text and emoji sequences require them.
 */
const UNSAFE_CHARACTER = /(?![\u200c\u200d])[\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}]/gu;

/** The combining marks after the fourth on one letter, which would cover adjacent lines. */
const EXCESS_MARKS = /(?<=\p{M}{4})\p{M}+/gu;

const VISIBLE_CHARACTER = /[^\s\p{Default_Ignorable_Code_Point}\u2800]/u;

/** Maximum number of characters that a page shows of an error message. */
const MAX_MESSAGE_LENGTH = 600;

/** Replaces each character that could hide or reorder text with U+FFFD. */
export function sanitizeText(text: string): string {
  return text.replace(UNSAFE_CHARACTER, '\ufffd').replace(EXCESS_MARKS, '');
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
  return sanitizeMessage(error instanceof Error ? error.message : String(error));
}
