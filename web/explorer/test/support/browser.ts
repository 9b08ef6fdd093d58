/** Starts Chromium, and opens pages that record everything which a test must not see. */

import { existsSync } from 'node:fs';
import { readFile } from 'node:fs/promises';
import { delimiter, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';

import axe from 'axe-core';
import { type Browser, chromium, type Locator, type Page, type Route } from 'playwright-core';
import { afterAll, beforeAll, expect, onTestFinished, vi } from 'vitest';

import { type Devnet, startDevnet } from '../../../sdk/test/support/devnet.js';

export const EXPLORER_DIRECTORY = fileURLToPath(new URL('../../dist', import.meta.url));
const BROWSER_NAMES = ['chromium', 'chromium-browser', 'google-chrome'];
const BROWSER_FLAGS = ['--disable-gpu', '--disable-quic', '--disable-background-networking'];
export const ACTION_TIMEOUT_MS = 45_000;
const FAILED_REQUEST = /^Failed to load resource/;
/** On a loaded machine any node can fall behind for a moment, and the SDK then asks another. */
const BUSY_NODE = /^Failed to load resource.* status of 503/;
const DENIED_REQUEST = /^Failed to load resource.* status of 404/;

export const DESKTOP = { name: 'desktop', width: 1280, height: 800 };
export const PHONE = { name: 'phone', width: 360, height: 740 };
export type Viewport = typeof DESKTOP;

/** A devnet that serves the built explorer, and a browser. */
export interface Site {
  devnet: Devnet;
  browser: Browser;
  url: string;
}

export function launchBrowser(): Promise<Browser> {
  return chromium.launch(getLaunchOptions());
}

/** Selects Chromium from `DERVANTA_CHROMIUM`, or else from the `PATH`. */
export function getLaunchOptions() {
  const directories = (process.env.PATH ?? '').split(delimiter);
  const candidates = BROWSER_NAMES.flatMap((name) =>
    directories.map((directory) => join(directory, name)),
  );
  const executablePath =
    process.env.DERVANTA_CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (executablePath === undefined) {
    throw new Error(
      `the PATH has none of ${BROWSER_NAMES.join(', ')}; install one, or set DERVANTA_CHROMIUM`,
    );
  }
  return { executablePath, args: BROWSER_FLAGS };
}

/** Runs a site for the tests of the calling file. Its fields are set before the first test. */
export function registerSite(flags: Parameters<typeof startDevnet>[0] = {}): Site {
  const site: Partial<Site> = {};
  beforeAll(async () => {
    site.browser = await launchBrowser();
    site.devnet = await startDevnet({
      'explorer-directory': EXPLORER_DIRECTORY,
      'round-interval': '700ms',
      'retained-blocks': 100_000,
      ...flags,
    });
    site.url = site.devnet.manifest.explorer_url;
  });
  afterAll(async () => {
    await site.browser?.close();
    await site.devnet?.stop();
  });
  return site as Site;
}

/** A browser profile with one tab. Its test fails on any console error or external request. */
export class Visitor {
  /** Chromium logs each failed request as an error. Set this before a test causes one. */
  allowsFailedRequests = false;
  readonly #problems: string[] = [];
  /** The API requests that got 404, which is correct only for a node that lagged. */
  readonly #deniedUrls = new Set<string>();
  /** Proxies that the test has started, which the page may contact. */
  readonly proxyUrls: string[] = [];

  private constructor(
    readonly page: Page,
    private readonly site: Site,
    private readonly viewport: Viewport,
  ) {}

  static async create(site: Site, viewport: Viewport = DESKTOP): Promise<Visitor> {
    const context = await site.browser.newContext({
      baseURL: site.url,
      viewport,
      isMobile: viewport === PHONE,
    });
    context.setDefaultTimeout(ACTION_TIMEOUT_MS);
    const visitor = new Visitor(await context.newPage(), site, viewport);
    visitor.#recordProblems();
    onTestFinished(async () => {
      await visitor.page.unrouteAll({ behavior: 'ignoreErrors' });
      const problems = [...visitor.#problems];
      await context.close();
      expect(problems).toEqual([]);
      for (const url of visitor.#deniedUrls)
        await vi.waitFor(
          async () => expect((await fetch(url)).status, url).toBe(200),
          ACTION_TIMEOUT_MS,
        );
    });
    return visitor;
  }

  /** Replaces fields of the site's `/config.json` for this visitor. */
  async overrideConfig(fields: Record<string, unknown>): Promise<void> {
    const config = (await (await fetch(new URL('/config.json', this.site.url))).json()) as object;
    await this.page
      .context()
      .route('**/config.json', (route) => route.fulfill({ json: { ...config, ...fields } }));
  }

  getSection(title: string): Locator {
    return this.page.getByRole('region', { name: title, exact: true });
  }

  /** Waits until the section with `title` contains each of `texts`. */
  async expectSection(title: string, ...texts: (string | RegExp)[]): Promise<void> {
    await expectText(this.getSection(title), ...texts);
  }

  async expectContent(...texts: (string | RegExp)[]): Promise<void> {
    await expectText(this.page.getByRole('main'), ...texts);
  }

  async clickButton(name: string): Promise<void> {
    await this.page.getByRole('button', { name, exact: true }).click();
  }

  /** Clicks the button `name`, and returns the content of the file that the browser saves. */
  async downloadFile(name: string): Promise<string> {
    const [download] = await Promise.all([
      this.page.waitForEvent('download'),
      this.clickButton(name),
    ]);
    return readFile(await download.path(), 'utf8');
  }

  async chooseFile(label: string, content: string): Promise<void> {
    await this.page.getByLabel(label, { exact: true }).setInputFiles({
      name: 'file.json',
      mimeType: 'application/json',
      buffer: Buffer.from(content),
    });
  }

  /** Fills the fields with the labels in `values`, and clicks the button `submitLabel`. */
  async submitForm(
    submitLabel: string,
    values: Record<string, string | number> = {},
  ): Promise<void> {
    for (const [label, value] of Object.entries(values)) {
      await this.page.getByLabel(label, { exact: true }).fill(String(value));
    }
    await this.clickButton(submitLabel);
  }

  /**
   * Waits until the page has loaded, and checks its width and, in both color schemes, its
   * accessibility. It saves screenshots if `DERVANTA_SCREENSHOT_DIRECTORY` is set.
   */
  async checkPage(name: string): Promise<void> {
    const { page, viewport } = this;
    await page.waitForFunction(
      () => document.querySelector('h1') && !document.querySelector('[aria-busy="true"]'),
    );
    expect(await page.evaluate(() => document.documentElement.scrollWidth), name).toBe(
      viewport.width,
    );
    await page.evaluate(axe.source);
    for (const colorScheme of ['dark', 'light'] as const) {
      await page.emulateMedia({ colorScheme });
      const directory = process.env.DERVANTA_SCREENSHOT_DIRECTORY;
      if (directory !== undefined) {
        await page.screenshot({
          path: join(directory, `${name}-${viewport.name}-${colorScheme}.png`),
          fullPage: true,
        });
      }
      const violations = await page.evaluate(async () => {
        const results = await (globalThis as unknown as { axe: typeof axe }).axe.run({
          preload: false,
          resultTypes: ['violations'],
        });
        return results.violations.flatMap(({ id, nodes }) =>
          nodes.map(({ html }) => `${id}: ${html}`),
        );
      });
      expect(violations, `${name}, ${colorScheme}`).toEqual([]);
    }
  }

  #recordProblems(): void {
    const origins = [this.site.url, ...this.site.devnet.endpoints].map(
      (url) => new URL(url).origin,
    );
    this.page.on('pageerror', (error) => this.#problems.push(`exception: ${error.stack}`));
    this.page.on('request', (request) => {
      if (![...origins, ...this.proxyUrls].includes(new URL(request.url()).origin))
        this.#problems.push(`request: ${request.url()}`);
    });
    this.page.on('console', (message) => {
      const isAllowed = (this.allowsFailedRequests ? FAILED_REQUEST : BUSY_NODE).test(
        message.text(),
      );
      if (message.type() !== 'error' || isAllowed) return;
      const { url } = message.location();
      const isNodeUrl = this.site.devnet.endpoints.some((endpoint) =>
        url.startsWith(`${endpoint}/`),
      );
      if (isNodeUrl && DENIED_REQUEST.test(message.text())) this.#deniedUrls.add(url);
      else this.#problems.push(`${message.text()} (${url})`);
    });
  }
}

/** Waits until the text of `locator` contains each of `texts`. */
export async function expectText(locator: Locator, ...texts: (string | RegExp)[]): Promise<void> {
  const readText = async () => (await locator.allInnerTexts()).join(' ').replace(/\s+/g, ' ');
  for (const text of texts)
    await expect.poll(readText, { timeout: ACTION_TIMEOUT_MS }).toMatch(text);
}

/** Returns a time before which a page can load and send one transaction, and a wait for that time. */
export function createDeadline() {
  const timeMs = Date.now() + ACTION_TIMEOUT_MS;
  return { timeMs, waitForEnd: () => sleep(Math.max(timeMs - Date.now(), 0)) };
}

/** Answers `route` with the node's response, whose body `modify` replaces unless it is an error. */
export async function modifyResponse(
  route: Route,
  modify: (text: string) => string,
): Promise<void> {
  const response = await route.fetch();
  const text = await response.text();
  await route.fulfill({ response, body: response.ok() ? modify(text) : text });
}
