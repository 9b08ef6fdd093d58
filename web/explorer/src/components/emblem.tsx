const GRID_SIZE = 5;

/** Mixes the bits of `value`, so that consecutive indices give unrelated patterns. */
function mixBits(value: number): number {
  const product = Math.imul(value + 1, 0x9e3779b1);
  return Math.imul(product ^ (product >>> 15), 0x85ebca6b) >>> 8;
}

/** A decorative symmetric pattern that depends only on an index. A collection's is round and inverted. */
export function Emblem({ index, isCollection = false }: { index: number; isCollection?: boolean }) {
  const bits = mixBits(index);
  let path = '';
  for (let row = 0; row < GRID_SIZE; row++) {
    for (let column = 0; column < GRID_SIZE; column++) {
      const distance = Math.abs(column - 2);
      const isCenter = row === 2 && distance === 0;
      if (isCenter || (bits >> (row * 3 + distance)) & 1) path += `M${column} ${row}h1v1h-1z`;
    }
  }
  return (
    <svg
      class={isCollection ? 'emblem collection' : 'emblem'}
      viewBox="-1.5 -1.5 8 8"
      style={{ '--hue': bits % 360 }}
      aria-hidden="true"
    >
      <path d={path} />
    </svg>
  );
}
