import './styles/base.css';
import './styles/layout.css';
import './styles/components.css';
import './styles/pages.css';

import { type ComponentChildren, render } from 'preact';

import { App } from './app.js';
import { setAssetClient } from './chain/assets.js';
import { CollectionCatalog } from './chain/collection-catalog.js';
import { classifyFailure } from './chain/failure.js';
import { ChainMonitor } from './chain/monitor.js';
import { PreviousChains } from './chain/previous-chains.js';
import { Page } from './components/layout.js';
import { FailureNotice } from './components/query-view.js';
import { LoadingState, Notice } from './components/status.js';
import { type Config, fetchConfig, fetchConfiguredChainId, restrictConnections } from './config.js';
import { getErrorMessage } from './text/sanitize.js';
import { waitForDelay } from './timing.js';
import { StoredActivity } from './wallet/activity.js';
import { Player } from './wallet/player.js';
import { SubmissionStore } from './wallet/submission-store.js';

const RECONNECT_DELAY_MS = 2000;

const root = document.body.appendChild(document.createElement('div'));
root.id = 'root';

function renderStartupPage(content: ComponentChildren, store?: SubmissionStore): void {
  render(
    <>
      {' '}
      <main class="container">
        <Page title="Explorer">{content}</Page>
      </main>
      {store && <StoredActivity store={store} />}
    </>,
    root,
  );
}

/** Connects to the chain, and repeats the attempt until one succeeds. */
async function connectMonitor(config: Config): Promise<ChainMonitor> {
  const store = await SubmissionStore.open(config.chainId).catch(() => undefined);
  renderStartupPage(<LoadingState />, store);
  for (;;) {
    try {
      return await ChainMonitor.connect(config);
    } catch (error) {
      renderStartupPage(
        classifyFailure(error) === 'unavailable' ? (
          <Notice tone="danger" title="No node answers">
            <p>Check your connection. The page reconnects by itself.</p>
          </Notice>
        ) : (
          <FailureNotice error={error} onRetry={() => location.reload()} />
        ),
        store,
      );
      await waitForDelay(RECONNECT_DELAY_MS);
      // After a relaunch no attempt can succeed. This page has no input that a reload would lose.
      const chainId = await fetchConfiguredChainId();
      if (chainId !== undefined && chainId !== config.chainId) location.reload();
    }
  }
}

async function startExplorer(): Promise<void> {
  renderStartupPage(<LoadingState />);
  const config = await fetchConfig();
  restrictConnections(config);
  const monitor = await connectMonitor(config);
  const player =
    config.faucetUrl === undefined
      ? undefined
      : await Player.restore(monitor, config.faucetUrl).catch(() => undefined);
  const { client } = monitor;
  setAssetClient(client);
  const previousChains = new PreviousChains(client.genesis, config.previousEndpoints);
  const collections = new CollectionCatalog(client, config.officialCollections);
  render(<App explorer={{ client, monitor, collections, previousChains, player }} />, root);
}

startExplorer().catch((error: unknown) => {
  renderStartupPage(
    <Notice tone="danger" title="The explorer cannot start">
      <p>{getErrorMessage(error)}</p>
    </Notice>,
  );
});
