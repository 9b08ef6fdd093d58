// Times a new player's ticket purchase through one interface, and prints one JSON line with the
// duration of each stage in milliseconds. journal/client-latency.md describes the setup.
//
// Usage: node scripts/measure-clients.mjs cli|rust|node|explorer DEVNET_JSON WALLET_FILE DRAW \
//            [EXECUTABLE_DIRECTORY [WEB_DIRECTORY]]

import { equal } from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { loadavg } from 'node:os';
import { extname, resolve } from 'node:path';
import { promisify } from 'node:util';

const STAGES = 'start genesis checkpoint quote signing submission wait receipt exit'.split(' ');
const CONTENT_TYPES = { '': 'text/html', '.js': 'text/javascript', '.css': 'text/css' };

const [scriptPath, interfaceName, ...options] = process.argv.slice(1);
const [manifestPath, walletPath, draw] = options;
const [executableDirectory = 'target/release', webDirectory = 'web'] = options.slice(3);
const manifest = JSON.parse(await readFile(manifestPath, 'utf8'));
const { chain_id: chainId, checkpoint_url: checkpointUrl } = manifest;
const endpoints = manifest.nodes.map((node) => node.api_url);
const walletText = await readFile(walletPath, 'utf8');
const runProgram = promisify(execFile);

/** Wraps `fetch` to record the stages that end with a response in `globalThis.endTimes`. */
function instrumentFetch() {
  const [endTimes, originalFetch] = [(globalThis.endTimes = {}), fetch];
  globalThis.fetch = async (url, init) => {
    const isRoute = (route) => String(url).endsWith(`/v1/${route}`);
    if (isRoute('transactions')) endTimes.signing ??= Date.now();
    const response = await originalFetch(url, init);
    if (isRoute('genesis')) endTimes.genesis ??= Date.now();
    if (isRoute('transactions')) endTimes.submission ??= Date.now();
    if (isRoute('receipts') && !endTimes.receipt) endTimes.wait = Date.now();
    return response;
  };
}

function computeDurations(startTime, endTimes) {
  const durations = { total: endTimes.receipt - startTime };
  let previousTime = startTime;
  for (const stage of STAGES.filter((stage) => endTimes[stage] >= startTime)) {
    [durations[stage], previousTime] = [endTimes[stage] - previousTime, endTimes[stage]];
  }
  return durations;
}

async function measureCli() {
  const [startTime, endTimes] = [Date.now(), {}];
  const result = runProgram(resolve(executableDirectory, 'dervanta'), [
    ...['draw', 'buy', draw, '--devnet', manifestPath],
    ...['--checkpoint-url', checkpointUrl, '--wallet', walletPath],
  ]);
  result.child.stderr.once('data', () => (endTimes.signing = Date.now()));
  result.child.stdout.once('data', () => (endTimes.receipt = Date.now()));
  await result;
  return computeDurations(startTime, { ...endTimes, exit: Date.now() });
}

async function measureProgram(path, programArguments) {
  const startTime = Date.now();
  const { stdout } = await runProgram(path, programArguments);
  return computeDurations(startTime, { ...JSON.parse(stdout), exit: Date.now() });
}

async function buyTicket() {
  instrumentFetch();
  const { endTimes } = globalThis;
  const { Client, Wallet } = await import(resolve(webDirectory, 'sdk/dist/index.js'));
  endTimes.start = Date.now();
  const client = await Client.connect({ chainId, endpoints, checkpointUrl, checkpointStore: null });
  endTimes.checkpoint = Date.now();
  const signer = (await Wallet.importFile(walletText)).createSigner();
  const operation = { type: 'buy_tickets', draw: Number(draw), ticketCount: 1 };
  await client.quoteOperation(signer.account, operation);
  endTimes.quote = Date.now();
  equal((await client.executeOperation(signer, operation)).status, 'applied');
  return { ...endTimes, receipt: Date.now() };
}

async function serveExplorer({ url }, response) {
  const { pathname } = new URL(url, 'http://127.0.0.1');
  const config = { version: 1, chain_id: chainId, endpoints, checkpoint_url: checkpointUrl };
  // The explorer is read-only without `faucet_url`. The stored wallet needs no request to it.
  if (pathname === '/config.json') {
    return response.end(JSON.stringify({ ...config, faucet_url: '/faucet' }));
  }
  const path = extname(pathname) ? `.${pathname}` : 'index.html';
  const body = await readFile(resolve(webDirectory, 'explorer/dist', path)).catch(() => undefined);
  const contentType = CONTENT_TYPES[extname(pathname)] ?? 'application/octet-stream';
  response.writeHead(body ? 200 : 404, { 'content-type': contentType }).end(body);
}

/** Runs in the page. Returns the enabled button whose text is `label`, if there is one. */
function findButton(label) {
  const buttons = [...document.querySelectorAll('button:enabled')];
  return buttons.find((button) => button.innerText === label);
}

/** Runs in the page. Clicks `button`, and resolves once the page shows the verified receipt. */
function submitPurchase(button) {
  const [clickTime, { endTimes }] = [Date.now(), globalThis];
  button.click();
  return new Promise((resolve, reject) => {
    setTimeout(() => reject(new Error('no verified receipt within 60 s')), 60_000);
    new MutationObserver(() => {
      if (!/Final.*Receipt in block [\d,]+\s*Verified/s.test(document.body.textContent)) return;
      endTimes.receipt ??= Date.now();
      resolve([clickTime, endTimes]);
    }).observe(document.body, { childList: true, subtree: true, characterData: true });
  });
}

async function measureExplorer() {
  const { chromium } = await import(
    resolve(webDirectory, 'node_modules/playwright-core/index.mjs')
  );
  const server = createServer(serveExplorer).listen(0, '127.0.0.1').unref();
  await once(server, 'listening');
  const executablePath = process.env.DERVANTA_CHROMIUM ?? '/usr/bin/chromium';
  const flags = ['--disable-gpu', '--disable-background-networking'];
  const browser = await chromium.launch({ executablePath, args: flags });
  try {
    const page = await browser.newPage();
    await page.addInitScript(instrumentFetch);
    const walletEntry = [`dervanta/wallet/${chainId}`, walletText];
    await page.addInitScript((entry) => localStorage.setItem(...entry), walletEntry);
    const navigationTime = Date.now();
    await page.goto(`http://127.0.0.1:${server.address().port}/draw/${draw}`);
    const waitForButton = (label) => page.waitForFunction(findButton, label, { timeout: 60_000 });
    const buyButton = await waitForButton('Buy tickets');
    const pageTime = Date.now();
    await buyButton.evaluate((button) => button.click());
    const confirmButton = await waitForButton('Confirm');
    const [clickTime, endTimes] = await confirmButton.evaluate(submitPurchase);
    return {
      page: pageTime - navigationTime,
      confirmation: clickTime - pageTime,
      ...computeDurations(clickTime, endTimes),
    };
  } finally {
    await browser.close();
  }
}

const examplePath = resolve(executableDirectory, 'examples/measure_purchase');
const commands = {
  cli: measureCli,
  rust: () =>
    measureProgram(examplePath, [chainId, endpoints.join(), checkpointUrl, walletPath, draw]),
  node: () => measureProgram(process.execPath, [scriptPath, 'node-child', ...options]),
  'node-child': buyTicket,
  explorer: measureExplorer,
};
if (!(interfaceName in commands)) {
  throw new Error(`the interface is ${interfaceName}; expected cli, rust, node or explorer`);
}
console.log(JSON.stringify({ ...(await commands[interfaceName]()), loadAverage: loadavg()[0] }));
