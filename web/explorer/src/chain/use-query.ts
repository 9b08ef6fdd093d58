import { effect, untracked } from '@preact/signals';
import { type Inputs, useEffect, useMemo, useState } from 'preact/hooks';

import { useExplorer } from '../context.js';
import { classifyFailure, isTransientFailure } from './failure.js';

/** Delay before a failed query repeats. It doubles with each failure, up to the maximum. */
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 15_000;

type QueryResult<T> =
  { status: 'loading' } | { status: 'ready'; value: T } | { status: 'failed'; error: unknown };

/** The state of an asynchronous read. */
export type Query<T> = QueryResult<T> & { retryQuery: () => void };

/**
 * Calls `load` whenever `inputs` change. A `live` query also reloads after each change of the
 * ledger, and keeps its value meanwhile. After a transient failure a query repeats with a
 * backoff, and at once when the chain's health changes.
 */
export function useQuery<T>(
  load: (signal: AbortSignal) => Promise<T>,
  inputs: Inputs,
  mode: 'once' | 'live' = 'once',
): Query<T> {
  const { monitor } = useExplorer();
  const [retryCount, setRetryCount] = useState(0);
  // A result belongs to one token, so a render never pairs new inputs with an old value.
  const token = useMemo(() => Symbol(), [...(inputs as unknown[]), retryCount]);
  const [settled, setSettled] = useState<{ token: symbol; result: QueryResult<T> }>();

  useEffect(() => {
    const controller = new AbortController();
    let result: QueryResult<T> = { status: 'loading' };
    let requestCount = 0;
    let retryDelayMs = MIN_RETRY_DELAY_MS;
    let retryTimer: ReturnType<typeof setTimeout> | undefined;

    async function loadResult(): Promise<QueryResult<T>> {
      clearTimeout(retryTimer);
      try {
        const value = await load(controller.signal);
        retryDelayMs = MIN_RETRY_DELAY_MS;
        return { status: 'ready', value };
      } catch (error) {
        if (isTransientFailure(error) && !controller.signal.aborted) {
          retryTimer = setTimeout(() => void requestLoad(), retryDelayMs);
          retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
        }
        const isValueKept = result.status === 'ready' && classifyFailure(error) === 'unavailable';
        return isValueKept ? result : { status: 'failed', error };
      }
    }

    /** Requests during a load merge into one further load, so a busy chain cannot starve it. */
    async function requestLoad() {
      if (requestCount++ > 0) return;
      while (requestCount > 0) {
        const servedCount = requestCount;
        result = await loadResult();
        if (controller.signal.aborted) return;
        setSettled({ token, result });
        requestCount -= servedCount;
      }
    }

    void requestLoad();
    let [lastRevision, lastHealthType] = [monitor.revision.peek(), monitor.healthType.peek()];
    const disposeEffect = effect(() => {
      const [revision, healthType] = [monitor.revision.value, monitor.healthType.value];
      const isOutdated = mode === 'live' && revision !== lastRevision;
      const isUnavailable =
        result.status === 'failed' && classifyFailure(result.error) === 'unavailable';
      if (isOutdated || (isUnavailable && healthType !== lastHealthType))
        void untracked(requestLoad);
      [lastRevision, lastHealthType] = [revision, healthType];
    });
    return () => {
      controller.abort();
      clearTimeout(retryTimer);
      disposeEffect();
    };
  }, [token]);

  const result: QueryResult<T> = settled?.token === token ? settled.result : { status: 'loading' };
  return { ...result, retryQuery: () => setRetryCount(retryCount + 1) };
}

/** Calls `load` for `height`, and calls it again once the chain reaches that height. */
export function useHeightQuery<T>(
  height: number,
  load: (signal: AbortSignal) => Promise<T>,
): Query<T> {
  const isAhead = height > (useExplorer().monitor.height.value ?? Infinity);
  return useQuery(load, [height, isAhead]);
}
