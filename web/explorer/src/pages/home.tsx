import { Page, Section } from '../components/layout.js';
import { EmptyState, LoadingState, TrustBadge } from '../components/status.js';
import { IndexLink, RelativeTime } from '../components/values.js';
import { useExplorer } from '../context.js';
import { abbreviateHex, formatNumber } from '../text/format.js';
import { ActionSection } from '../wallet/action-form.js';
import { ListingList } from './listings.js';
import { DrawList } from './lists.js';

const DRAW_PREVIEW_LENGTH = 4;
const LISTING_PREVIEW_LENGTH = 6;

export function HomePage() {
  const { player } = useExplorer();
  const isNewVisitor = player !== undefined && player.account.value === undefined;
  return (
    <Page
      title="Explorer"
      heading="Draws that you can check"
      subtitle="A public random beacon picks every winner, and your browser verifies it."
    >
      <div class="columns">
        <LiveHeights />
        <div class="stack wide">
          <Statistics />
          {isNewVisitor && <ActionSection title="Start playing">{null}</ActionSection>}
        </div>
      </div>
      <Section title="Open draws" trust="reported" action={<a href="/draws">All draws</a>} isPlain>
        <DrawList status="open" previewLength={DRAW_PREVIEW_LENGTH} />
      </Section>
      <Section
        title="For sale"
        trust="reported"
        action={<a href="/listings">All listings</a>}
        isPlain
      >
        <ListingList previewLength={LISTING_PREVIEW_LENGTH} />
      </Section>
    </Page>
  );
}

function Statistics() {
  const state = useExplorer().monitor.state.value;
  const ledger = state?.summary.ledger;
  const figures = {
    'Final height': state?.certificate.statement.height,
    Accounts: ledger?.accountCount,
    Items: ledger?.itemCount,
    Draws: ledger?.drawCount,
  };
  return (
    <Section title="Ledger" trust={state && 'verified'}>
      <dl class="statistics">
        {Object.entries(figures).map(([label, value]) => (
          <div key={label}>
            <dt class="muted small">{label}</dt>
            <dd class="figure">{value === undefined ? '–' : formatNumber(value)}</dd>
          </div>
        ))}
      </dl>
    </Section>
  );
}

function LiveHeights() {
  const { monitor } = useExplorer();
  const feed = monitor.feed.value;
  return (
    <Section title="Latest blocks">
      {feed.length === 0 ? (
        monitor.healthType.value === 'running' ? (
          <LoadingState />
        ) : (
          <EmptyState>No new block is verified.</EmptyState>
        )
      ) : (
        <table class="heights">
          <thead>
            <tr>
              <th>Height</th>
              <th>Beacon</th>
              <th>Group</th>
              <th class="optional">Time</th>
              <th class="optional">Transactions</th>
            </tr>
          </thead>
          <tbody>
            {feed.map(({ beacon, unverifiedBlock }) => (
              <tr key={beacon.height}>
                <td>
                  <IndexLink kind="block" index={beacon.height} isBare />
                </td>
                <td>
                  <a href={`/beacon/${beacon.height}`}>
                    <code>{abbreviateHex(beacon.randomness)}</code>
                  </a>
                </td>
                <td>
                  <IndexLink kind="group" index={beacon.groupId} isBare />
                </td>
                <td class="optional muted">
                  <RelativeTime timestampMs={unverifiedBlock.timestampMs} />
                </td>
                <td class="optional muted">{formatNumber(unverifiedBlock.transactionCount)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      <p class="row muted small">
        <span>
          <TrustBadge trust="verified" /> Beacon and group
        </span>
        <span class="optional">
          <TrustBadge trust="reported" /> Time and transactions
        </span>
      </p>
    </Section>
  );
}
