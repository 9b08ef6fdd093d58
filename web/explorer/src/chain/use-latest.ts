import { type ReadonlySignal, useSignal } from '@preact/signals';
import { useEffect } from 'preact/hooks';

/** Returns a signal that follows `value`, for an element that outlives the render that created it. */
export function useLatest<T>(value: T): ReadonlySignal<T> {
  const latest = useSignal(value);
  useEffect(() => void (latest.value = value), [value]);
  return latest;
}
