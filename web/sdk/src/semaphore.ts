/** Limits the number of concurrent tasks. Those that wait start in order. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();

  constructor(private permitCount: number) {}

  /** Waits for a permit, and returns the idempotent function that releases it. */
  async acquirePermit(signal?: AbortSignal): Promise<() => void> {
    signal?.throwIfAborted();
    if (this.permitCount > 0) this.permitCount--;
    else if (!(await this.#waitForPermit(signal))) signal?.throwIfAborted();
    let isHeld = true;
    return () => {
      if (!isHeld) return;
      isHeld = false;
      const [grantPermit] = this.#waiters;
      if (grantPermit) grantPermit();
      else this.permitCount++;
    };
  }

  /** Returns `false` if `signal` aborts first. */
  #waitForPermit(signal: AbortSignal | undefined): Promise<boolean> {
    return new Promise((resolve) => {
      const cancelWait = () => {
        this.#waiters.delete(grantPermit);
        resolve(false);
      };
      const grantPermit = () => {
        this.#waiters.delete(grantPermit);
        signal?.removeEventListener('abort', cancelWait);
        resolve(true);
      };
      this.#waiters.add(grantPermit);
      signal?.addEventListener('abort', cancelWait, { once: true });
    });
  }
}
