/** Times the verification of the settled draw at `DERVANTA_DRAW_URL`. It is skipped without one. */

import { expect, onTestFinished, test } from 'vitest';

import { launchBrowser } from './support/browser.js';

const DRAW_URL = process.env.DERVANTA_DRAW_URL;
/** Factors by which Chromium slows its main thread. 4 approximates a mid-range phone. */
const SLOWDOWN_FACTORS = [1, 1, 1, 4];

test.runIf(DRAW_URL).each(SLOWDOWN_FACTORS)(
  'verifies the draw at a CPU slowdown of %i',
  async (rate) => {
    const browser = await launchBrowser();
    onTestFinished(() => browser.close());
    const page = await browser.newPage();
    const session = await page.context().newCDPSession(page);
    await session.send('Emulation.setCPUThrottlingRate', { rate });
    await page.goto(DRAW_URL ?? '');
    const text = await page.getByText('Your browser recomputed').innerText({ timeout: 0 });
    const figures = await page.evaluate(() => {
      const observer = new PerformanceObserver(() => undefined);
      observer.observe({ type: 'longtask', buffered: true });
      const durations = observer.takeRecords().map(({ duration }) => duration);
      return {
        sinceNavigationMs: Math.round(performance.now()),
        longTaskCount: durations.length,
        longestTaskMs: Math.max(0, ...durations),
      };
    });
    expect(await page.getByText('The winners are correct').count()).toBe(1);
    console.log(text, JSON.stringify(figures));
  },
);
