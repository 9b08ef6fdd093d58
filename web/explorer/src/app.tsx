import type { ComponentType } from 'preact';
import { LocationProvider, Route, Router, useLocation } from 'preact-iso/router';

import { ChainNotice } from './components/chain-notice.js';
import { Footer, Header } from './components/frame.js';
import { Page } from './components/layout.js';
import { type Explorer, ExplorerContext } from './context.js';
import { AccountPage } from './pages/account.js';
import { AssetPage, AssetsPage, CreateAssetPage } from './pages/asset.js';
import { BeaconPage } from './pages/beacon.js';
import { BlockPage } from './pages/block.js';
import { CollectionPage, CollectionsPage, CreateCollectionPage } from './pages/collection.js';
import { CreateDrawPage } from './pages/create-draw.js';
import { CreateTablePage } from './pages/create-table.js';
import { DrawPage } from './pages/draw.js';
import { GrantsPage } from './pages/grants.js';
import { GroupPage } from './pages/group.js';
import { HomePage } from './pages/home.js';
import { ItemPage } from './pages/item.js';
import { KeysPage } from './pages/keys.js';
import { ListingsPage } from './pages/listings.js';
import { DrawsPage, GroupsPage } from './pages/lists.js';
import { CreateOfferPage, OfferPage } from './pages/offer.js';
import { PlayerProofPage } from './pages/player-proof.js';
import { SearchPage, SearchResults } from './pages/search.js';
import { SignPage } from './pages/sign.js';
import { SwapPage } from './pages/swap.js';
import { PlayPage, TablePage, TablesPage } from './pages/table.js';
import { TransactionPage } from './pages/transaction.js';
import { ValidatorPage } from './pages/validator.js';
import { WalletPage } from './pages/wallet.js';
import { parseHash, parseIndex } from './text/parse.js';
import { Activity } from './wallet/activity.js';

/** Returns a route that passes the index in its path to `IndexPage`, or searches for a hash. */
function defineIndexRoute(IndexPage: ComponentType<{ index: number }>) {
  return function IndexRoute({ id }: { id: string }) {
    const index = parseIndex(id);
    if (index !== undefined) return <IndexPage key={index} index={index} />;
    return parseHash(id) === undefined ? <NotFoundPage /> : <SearchResults text={id} />;
  };
}

function TransactionRoute({ id }: { id: string }) {
  const hash = parseHash(id);
  return hash === undefined ? <NotFoundPage /> : <TransactionPage key={hash} id={hash} />;
}

function PlayRoute(parameters: { height: string; index: string }) {
  const [height, playIndex] = [parseIndex(parameters.height), parseIndex(parameters.index)];
  if (height === undefined || playIndex === undefined) return <NotFoundPage />;
  return <PlayPage height={height} playIndex={playIndex} />;
}

function defineOfferRoute(type: 'item' | 'collection') {
  return defineIndexRoute(({ index }) => <CreateOfferPage target={{ type, id: index }} />);
}

function NotFoundPage() {
  return (
    <Page
      title="Page not found"
      subtitle="The address has no page. Use the search field, or start again."
    >
      <p>
        <a class="button" href="/">
          Go to the home page
        </a>
      </p>
    </Page>
  );
}

const ROUTES = [
  <Route path="/" component={HomePage} />,
  <Route path="/search" component={SearchPage} />,
  <Route path="/wallet" component={WalletPage} />,
  <Route path="/keys" component={KeysPage} />,
  <Route path="/swap" component={SwapPage} />,
  <Route path="/sign" component={SignPage} />,
  <Route path="/proof" component={PlayerProofPage} />,
  <Route path="/collections" component={CollectionsPage} />,
  <Route path="/collections/new" component={CreateCollectionPage} />,
  <Route path="/listings" component={ListingsPage} />,
  <Route path="/groups" component={GroupsPage} />,
  <Route path="/draws" component={DrawsPage} />,
  <Route path="/draws/new" component={CreateDrawPage} />,
  <Route path="/tx/:id" component={TransactionRoute} />,
  <Route path="/block/:id" component={defineIndexRoute(BlockPage)} />,
  <Route path="/beacon/:id" component={defineIndexRoute(BeaconPage)} />,
  <Route path="/address/:id" component={defineIndexRoute(AccountPage)} />,
  <Route path="/item/:id" component={defineIndexRoute(ItemPage)} />,
  <Route path="/draw/:id" component={defineIndexRoute(DrawPage)} />,
  <Route path="/group/:id" component={defineIndexRoute(GroupPage)} />,
  <Route path="/collection/:id" component={defineIndexRoute(CollectionPage)} />,
  <Route path="/validator/:id" component={defineIndexRoute(ValidatorPage)} />,
  <Route path="/assets" component={AssetsPage} />,
  <Route path="/assets/new" component={CreateAssetPage} />,
  <Route path="/asset/:id" component={defineIndexRoute(AssetPage)} />,
  <Route path="/tables" component={TablesPage} />,
  <Route path="/tables/new" component={CreateTablePage} />,
  <Route path="/table/:id" component={defineIndexRoute(TablePage)} />,
  <Route path="/play/:height/:index" component={PlayRoute} />,
  <Route path="/offer/:id" component={defineIndexRoute(OfferPage)} />,
  <Route path="/item/:id/offer" component={defineOfferRoute('item')} />,
  <Route path="/collection/:id/offer" component={defineOfferRoute('collection')} />,
  <Route path="/grants" component={GrantsPage} />,
  <Route default component={NotFoundPage} />,
];

/** Moves the keyboard and a screen reader to the new page, as a page load does. */
function focusContent(): void {
  document.getElementById('main')?.focus({ preventScroll: true });
}

function CurrentPage() {
  const { path } = useLocation();
  // The router throws on a malformed percent escape.
  try {
    decodeURIComponent(path);
  } catch {
    return <NotFoundPage />;
  }
  return <Router onRouteChange={focusContent}>{ROUTES}</Router>;
}

export function App({ explorer }: { explorer: Explorer }) {
  return (
    <ExplorerContext.Provider value={explorer}>
      <LocationProvider>
        <Header />
        <ChainNotice />
        <main id="main" class="container" tabIndex={-1}>
          <CurrentPage />
        </main>
        {explorer.player && <Activity outbox={explorer.player.outbox} />}
        <Footer />
      </LocationProvider>
    </ExplorerContext.Provider>
  );
}
