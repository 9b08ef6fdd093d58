/** Downloads a checkpoint from a URL that the application trusts. */

import { ClientError, FormatError, NodeError, redactUrl } from '../errors.js';
import { fetchResponse } from '../network/fetch.js';
import { readText } from '../network/node-client.js';
import type { Genesis } from '../schema/genesis.js';
import { Deadline } from '../timing.js';
import { type Checkpoint, isExpired, parseCheckpoint } from './checkpoint.js';
import { createExpiredError } from './trusted-keys.js';

const DOWNLOAD_TIMEOUT_MS = 10_000;

/** Returns `text`, which must be a URL that `fetch` accepts. */
export function checkCheckpointUrl(text: string): string {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url && /^https?:$/.test(url.protocol) && !url.username && !url.password) return text;
  throw new FormatError('expected an http:// or https:// URL without credentials', [
    'checkpointUrl',
  ]);
}

/** Requests all of `urls` at once, and returns the first checkpoint that is unexpired at `nowMs`. */
export async function fetchCheckpoint(
  urls: string[],
  genesis: Genesis,
  nowMs: number,
  signal?: AbortSignal,
): Promise<Checkpoint> {
  const deadline = new Deadline(DOWNLOAD_TIMEOUT_MS, signal);
  try {
    return await Promise.any(
      urls.map(async (url) => {
        const checkpoint = await downloadCheckpoint(url, deadline.signal);
        if (isExpired(checkpoint, genesis, nowMs)) throw createExpiredError(checkpoint);
        return checkpoint;
      }),
    );
  } catch (error) {
    signal?.throwIfAborted();
    throw (error as AggregateError).errors[0];
  } finally {
    deadline.release();
  }
}

async function downloadCheckpoint(url: string, signal: AbortSignal): Promise<Checkpoint> {
  try {
    const response = await fetchResponse(url, { signal });
    if (!response.ok) throw new NodeError('invalid_response', `HTTP status ${response.status}`);
    return parseCheckpoint(await readText(response, signal));
  } catch (error) {
    const reason = error instanceof Error ? error.message : String(error);
    const message = `checkpointUrl ${redactUrl(url)} gave no checkpoint: ${reason}`;
    throw new ClientError('checkpoint_unavailable', message);
  }
}
