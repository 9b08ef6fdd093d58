import type { Draw } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';

/** A longer ticket list has several pages, which every visitor of the draw would download. */
const MAX_AUTOMATIC_PURCHASE_COUNT = 10_000;

interface GateProps {
  draw: Draw;
  label: string;
  /** Shown above the button. */
  summary?: ComponentChildren;
  children: ComponentChildren;
}

/** Shows `children`, which may download the ticket list, only on request if `draw` is large. */
export function LargeDrawGate({ draw, label, summary, children }: GateProps) {
  const [isRequested, setIsRequested] = useState(false);
  if (isRequested || draw.purchaseCount <= MAX_AUTOMATIC_PURCHASE_COUNT) return <>{children}</>;
  return (
    <>
      {summary}
      <p>
        <button onClick={() => setIsRequested(true)}>{label}</button>
      </p>
    </>
  );
}
