/** Formats `count` with an English noun for a message, such as "1 coin" or "2 coins". */
export function formatCount(count: number | bigint, noun: string, plural = `${noun}s`): string {
  return `${count} ${Number(count) === 1 ? noun : plural}`;
}
