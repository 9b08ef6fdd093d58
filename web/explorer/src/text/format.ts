/** The interface is in English, so numbers and dates use one locale too. */
const LOCALE = 'en-US';

const numberFormat = new Intl.NumberFormat(LOCALE);
const dateFormat = new Intl.DateTimeFormat(LOCALE, { dateStyle: 'medium', timeStyle: 'medium' });

/** Units of `formatDuration` with their length in seconds, descending. */
const DURATION_UNITS = [
  ['year', 31_557_600],
  ['day', 86_400],
  ['hour', 3_600],
  ['minute', 60],
  ['second', 1],
] as const;

/** Formats an integer with thousands separators. */
export function formatNumber(value: number | bigint): string {
  return numberFormat.format(value);
}

/** Formats a count with a regular English noun, such as "1 ticket" or "1,200 tickets". */
export function formatCount(count: number | bigint, noun: string): string {
  return `${formatNumber(count)} ${noun}${Number(count) === 1 ? '' : 's'}`;
}

/** Formats an amount of coins. */
export function formatCoins(amount: bigint): string {
  return formatCount(amount, 'coin');
}

/** Formats a timestamp in the local time zone. A close time can exceed the range of `Date`. */
export function formatTimestamp(timestampMs: number | bigint): string {
  const date = new Date(Number(timestampMs));
  return Number.isNaN(date.getTime()) ? 'Far in the future' : dateFormat.format(date);
}

/** Formats a duration in its `unitCount` largest whole units. A negative duration counts as zero. */
export function formatDuration(durationMs: number, unitCount = 1): string {
  let seconds = Math.max(0, durationMs) / 1000;
  const parts = [];
  for (const [unit, unitSeconds] of DURATION_UNITS) {
    if (seconds >= unitSeconds) parts.push(formatCount(Math.floor(seconds / unitSeconds), unit));
    seconds %= unitSeconds;
  }
  return parts.slice(0, unitCount).join(' ') || '0 seconds';
}

/** Shortens a hash or a key to its first and last digits. */
export function abbreviateHex(hex: string): string {
  return `${hex.slice(0, 6)}…${hex.slice(-4)}`;
}

/** Converts a `snake_case` identifier to capitalized words. */
export function formatIdentifier(identifier: string): string {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll('_', ' ');
}

/** Formats consecutive tickets, such as "ticket 4" or "tickets 4 to 6". */
export function formatTickets(firstTicket: number, ticketCount: number): string {
  if (ticketCount === 1) return `ticket ${formatNumber(firstTicket)}`;
  return `tickets ${formatNumber(firstTicket)} to ${formatNumber(firstTicket + ticketCount - 1)}`;
}

/** Formats a share in parts per million exactly, such as "2.5%". */
export function formatShare(sharePpm: number): string {
  return `${sharePpm / 10_000}%`;
}

/** Formats the average of `total / count` coins, rounded down to two decimals, so that it never overstates. */
export function formatAverage(total: bigint, count: number): string {
  const hundredths = (100n * total) / BigInt(count);
  if (hundredths === 0n && total > 0n) return 'less than 0.01 coins';
  if (hundredths % 100n === 0n) return formatCoins(hundredths / 100n);
  const fraction = `.${String(hundredths % 100n).padStart(2, '0')}`.replace(/0$/, '');
  return `${formatNumber(hundredths / 100n)}${fraction} coins`;
}

/** Formats a `value` from 1 with all integer digits, and at least three significant ones. */
function formatEstimate(value: number, roundValue: (value: number) => number): string {
  const scale = value < 10 ? 100 : value < 100 ? 10 : 1;
  // The error of floating-point arithmetic must not move an exact value to the next digit.
  return formatNumber(roundValue(Number((value * scale).toPrecision(11))) / scale);
}

/** Formats a probability, such as "1 in 250" or "62.5%". It rounds down, so it never overstates. */
export function formatProbability(probability: number): string {
  if (probability === 0) return '0%';
  if (probability < 0.5) return `1 in ${formatEstimate(1 / probability, Math.ceil)}`;
  return `${formatEstimate(probability < 1 ? Math.min(100 * probability, 99.9) : 100, Math.floor)}%`;
}
