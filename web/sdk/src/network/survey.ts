/** One request to each of many nodes. */

import { Deadline } from '../timing.js';

/** Number of nodes that a survey asks at once. */
const MIN_CONCURRENT_COUNT = 5;
/** A survey of many nodes raises its concurrency, so that it takes at most this many rounds. */
const MAX_ROUND_COUNT = 32;

/**
 * Calls `read` on `nodes` until `isSufficient` accepts the results, and returns those. `read` returns
 * no result for a failure, and must end once its signal aborts.
 *
 * The order is random, and a result counts only once all earlier attempts have ended, so that a
 * faulty node gains nothing by answering first. An attempt stops counting towards the concurrency
 * limit after `hedgeDelayMs`.
 */
export async function surveyNodes<Node, T>(
  nodes: readonly Node[],
  read: (node: Node, signal: AbortSignal) => Promise<T[]>,
  isSufficient: (results: readonly T[]) => boolean,
  { hedgeDelayMs, signal }: { hedgeDelayMs: number; signal: AbortSignal },
): Promise<T[]> {
  const unaskedNodes = [...nodes];
  const attempts: Promise<T[]>[] = [];
  const results: T[] = [];
  // Node.js warns about more than ten listeners on one signal, so each attempt has its own.
  const controllers: AbortController[] = [];
  signal.addEventListener('abort', () =>
    controllers.forEach((entry) => entry.abort(signal.reason)),
  );
  const startAttempts = async () => {
    while (!signal.aborted && !isSufficient(results)) {
      const [node] = unaskedNodes.splice(Math.floor(Math.random() * unaskedNodes.length), 1);
      if (node === undefined) return;
      const controller = new AbortController();
      controllers.push(controller);
      const attempt = read(node, controller.signal).then(
        (result) => (results.push(...result), result),
      );
      attempts.push(attempt);
      const delay = new Deadline(hedgeDelayMs);
      // A rejection surfaces when its attempt is awaited below.
      await new Promise((resolve) => {
        delay.signal.addEventListener('abort', resolve);
        attempt.then(resolve, resolve);
      });
      delay.release();
    }
  };
  const length = Math.max(Math.ceil(nodes.length / MAX_ROUND_COUNT), MIN_CONCURRENT_COUNT);
  const schedulers = Array.from({ length }, startAttempts);
  const orderedResults: T[] = [];
  for (let index = 0; !isSufficient(orderedResults); index++) {
    // The schedulers may still start further attempts.
    if (index === attempts.length) await Promise.all(schedulers);
    const attempt = attempts[index];
    if (!attempt) break;
    orderedResults.push(...(await attempt));
  }
  return [...results];
}
