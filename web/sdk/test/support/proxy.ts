/** A proxy on loopback that changes the answers of one devnet node. */

import { once } from 'node:events';
import { createServer, type IncomingMessage, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text as readText } from 'node:stream/consumers';
import { onTestFinished } from 'vitest';
import { modifyJson, mutateScalar, parseAnyJson } from './json.js';

/** A request to the proxy. */
export interface ProxyRequest {
  /** Path and query. */
  url: string;
  body: string;
  /** Returns the node's answer to this request, or to `url`. */
  forward: (url?: string) => Promise<Response>;
}

export type ProxyHandler = (request: ProxyRequest) => Promise<Response> | Response;

/** Starts a proxy for the current test, and returns its URL. `handler` gets the matching URLs. */
export async function startProxy(
  nodeUrl: string,
  pattern: RegExp,
  handler: ProxyHandler,
): Promise<string> {
  async function serveRequest(incoming: IncomingMessage, outgoing: ServerResponse) {
    const controller = new AbortController();
    outgoing.once('close', () => controller.abort());
    const [url = '', body] = [incoming.url, await readText(incoming)];
    const options = { method: incoming.method, body: body || null, signal: controller.signal };
    const forward = (target = url) => fetch(nodeUrl + target, options);
    const response = await (pattern.test(url) ? handler({ url, body, forward }) : forward());
    outgoing.writeHead(response.status, {
      'access-control-allow-origin': '*',
      location: response.headers.get('location') ?? '',
    });
    await response.body?.pipeTo(
      new WritableStream({
        write: (chunk) => new Promise((resolve) => outgoing.write(chunk, () => resolve())),
      }),
      controller,
    );
    outgoing.end();
  }
  const server = createServer((incoming, outgoing) => {
    serveRequest(incoming, outgoing).catch(() => outgoing.destroy());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  onTestFinished(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns a handler that changes the field at `pointer` in each answer that has it. */
export function changeField(pointer: string, modify = mutateScalar): ProxyHandler {
  return async ({ forward }) => {
    const response = await forward();
    const json = parseAnyJson(await response.text());
    try {
      modifyJson(json, pointer, modify);
    } catch {
      // An error, or a result that is still pending, lacks the field.
    }
    return Response.json(json, { status: response.status });
  };
}

/** Returns a handler that answers every request with the API error `code`. */
export function answerWithError(status: number, code: string, height = 1): ProxyHandler {
  return () => Response.json({ code, message: 'set by the test', height }, { status });
}

/** Returns a handler that replaces each server-sent event by the text that `modify` returns. */
export function changeEvents(modify: (event: string) => string | Promise<string>): ProxyHandler {
  return async ({ forward }) => {
    let remainder = '';
    const decoder = new TextDecoder();
    const transformer = new TransformStream<Uint8Array, Uint8Array>({
      async transform(chunk, controller) {
        const events = (remainder + decoder.decode(chunk, { stream: true })).split(/(?<=\n\n)/);
        remainder = events.at(-1)?.endsWith('\n\n') ? '' : (events.pop() ?? '');
        for (const event of events) controller.enqueue(Buffer.from(await modify(event)));
      },
    });
    return new Response((await forward()).body?.pipeThrough(transformer));
  };
}
