import { useLocation } from 'preact-iso/router';

import { searchCount } from '../chain/search.js';
import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { abbreviateHex, formatCoins } from '../text/format.js';
import type { Player } from '../wallet/player.js';
import { readText } from './form-values.js';
import { Icon } from './icon.js';
import { TrustBadge } from './status.js';

const MAX_QUERY_LENGTH = 1024;

/** Each link is current for the paths that match its pattern. */
const NAVIGATION_LINKS = [
  { label: 'Draws', href: '/draws', pattern: /^\/draws?\b/ },
  { label: 'Boxes', href: '/tables', pattern: /^\/(tables?|play)\b/ },
  { label: 'Market', href: '/listings', pattern: /^\/(listings|item|swap|offer|assets?)\b/ },
  { label: 'Collections', href: '/collections', pattern: /^\/collections?\b/ },
  { label: 'Groups', href: '/groups', pattern: /^\/groups?\b/ },
];

export function Header() {
  const { path } = useLocation();
  const { player } = useExplorer();
  const account = player?.account.value;
  return (
    <header class="site-header">
      <a class="skip-link" href="#main">
        Skip to content
      </a>
      <div class="container">
        <a class="brand" href="/">
          <img src="/favicon.svg" alt="" width="28" height="28" />
          Dervanta
        </a>
        <nav aria-label="Main">
          {NAVIGATION_LINKS.map(({ label, href, pattern }) => (
            <a key={href} href={href} aria-current={pattern.test(path) ? 'page' : undefined}>
              {label}
            </a>
          ))}
        </nav>
        <SearchForm />
        {player && (
          <a class="button wallet-link" href="/wallet">
            <span class="label">Wallet</span>
            {account !== undefined && <Balance player={player} />}
          </a>
        )}
      </div>
    </header>
  );
}

function Balance({ player }: { player: Player }) {
  const query = useQuery((signal) => player.refreshAccount(signal), [player.account.value], 'live');
  return query.status === 'ready' ? (
    <span class="balance">{formatCoins(query.value.balance)}</span>
  ) : null;
}

function SearchForm() {
  const { route } = useLocation();
  return (
    <form
      class="search"
      role="search"
      onSubmit={(event) => {
        event.preventDefault();
        const text = readText(new FormData(event.currentTarget), 'q');
        searchCount.value++;
        if (text !== '') route(`/search?${String(new URLSearchParams({ q: text }))}`);
      }}
    >
      <input
        name="q"
        type="search"
        aria-label="Search by name, number, address, transaction ID, block ID or public key"
        placeholder="Name, number, address or ID"
        maxLength={MAX_QUERY_LENGTH}
        autocomplete="off"
        autocapitalize="none"
        spellcheck={false}
      />
      <button class="quiet" aria-label="Search">
        <Icon name="search" />
      </button>
    </form>
  );
}

export function Footer() {
  const { client } = useExplorer();
  return (
    <footer class="site-footer">
      <div class="container stack narrow">
        <p>
          <TrustBadge trust="verified" /> Your browser checked a proof against chain{' '}
          <a href="/block/0">
            <code>{abbreviateHex(client.chainId)}</code>
          </a>
          .
        </p>
        <p>
          <TrustBadge trust="reported" /> A node said so, without a proof. Open a draw, item,
          account or transaction to verify it.
        </p>
      </div>
    </footer>
  );
}
