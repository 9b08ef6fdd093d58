import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { abbreviateHex, formatCoins } from '../text/format.js';
import { readText } from './form.js';
import { Icon } from './icon.js';
import { TrustBadge } from './status.js';

const MAX_QUERY_LENGTH = 256;

/** Each link is current for the paths that match its pattern. */
const NAVIGATION_LINKS = [
  { label: 'Draws', href: '/draws', pattern: /^\/draws?\b/ },
  { label: 'Market', href: '/listings', pattern: /^\/(listings|item)\b/ },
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
            {account !== undefined && <Balance account={account} />}
          </a>
        )}
      </div>
    </header>
  );
}

function Balance({ account }: { account: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getAccount(account, { signal }), [account], 'live');
  return query.status === 'ready' ? (
    <span class="balance">{formatCoins(query.value.value.balance)}</span>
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
        if (text !== '') route(`/search?${String(new URLSearchParams({ q: text }))}`);
      }}
    >
      <input
        name="q"
        type="search"
        aria-label="Search by number, transaction ID, block ID or public key"
        placeholder="Number, ID or public key"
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
