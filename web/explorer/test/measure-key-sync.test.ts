/**
 * Times a returning visitor's first verified state, with the answers in `DERVANTA_KEY_CHANGES_FILE`
 * from the Rust example `generate_key_changes`. It is skipped without that file.
 */

import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';

import { preview } from 'vite';
import { expect, onTestFinished, test } from 'vitest';

import { startProxy } from '../../sdk/test/support/proxy.js';
import { launchBrowser } from './support/browser.js';

const FILE_PATH = process.env.DERVANTA_KEY_CHANGES_FILE;
/** Factors by which Chromium slows its main thread. 4 approximates a mid-range phone. */
const SLOWDOWN_FACTORS = [1, 1, 1, 1, 1, 4, 4, 4];
const ROUND_TRIP_MS = 150;

type Answers = Record<string, unknown> & { chain_id: string; checkpoint: string };

test.runIf(FILE_PATH).each(SLOWDOWN_FACTORS)(
  'reads verified state at a CPU slowdown of %i',
  async (rate) => {
    const answers = JSON.parse(readFileSync(FILE_PATH ?? '', 'utf8')) as Answers;
    const routes: string[] = [];
    const endpoint = await startProxy('', /./, ({ url }) => {
      const route = /^\/v1\/([\w-]+)/.exec(url)?.[1] ?? '';
      routes.push(route);
      return sleep(ROUND_TRIP_MS, Response.json(answers[route] ?? null));
    });
    const server = await preview({ preview: { host: '127.0.0.1', port: 0 } });
    const browser = await launchBrowser();
    onTestFinished(() => browser.close().then(() => server.close()));
    const page = await browser.newPage();
    const { chain_id, checkpoint } = answers;
    await page.route('**/config.json', (route) =>
      route.fulfill({ json: { version: 1, chain_id, endpoints: [endpoint] } }),
    );
    await page.addInitScript(({ key, text }) => localStorage.setItem(key, text), {
      key: `dervanta/checkpoint/${chain_id}`,
      text: checkpoint,
    });
    const session = await page.context().newCDPSession(page);
    await session.send('Emulation.setCPUThrottlingRate', { rate });

    await page.goto(server.resolvedUrls?.local[0] ?? '');
    const timeMs = await page.waitForFunction(
      () =>
        /\d/.test(document.querySelector('.statistics dd')?.textContent ?? '') && performance.now(),
    );
    expect(routes).toContain('key-path');
    console.log(
      `slowdown ${rate}: ${Math.round(Number(await timeMs.jsonValue()))} ms since navigation`,
      routes.join(' '),
    );
  },
);
