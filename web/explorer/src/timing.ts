/** Resolves after `delayMs`, in a later task, so the browser can render meanwhile. */
export function waitForDelay(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
