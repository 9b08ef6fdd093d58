import { useQuery } from '../chain/use-query.js';
import { Field } from '../components/form.js';
import { readName, readRecipient } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { readDecimal } from '../components/market-fields.js';
import { BodySummary } from '../components/operation.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins } from '../text/format.js';
import { ActionForm, ActionSection, FaucetForm, ReadOnlyState } from '../wallet/action-form.js';
import type { Player } from '../wallet/player.js';
import { getProposalPath, hasSigned } from '../wallet/proposal.js';
import { Withdrawal } from '../wallet/withdrawal.js';
import { AccountView } from './account.js';

export function WalletPage() {
  const { client, monitor, player } = useExplorer();
  const [account, publicKey] = [player?.account.value, player?.publicKey.value];
  const keyQuery = useQuery(
    async (signal) =>
      account === undefined ? undefined : (await player?.refreshAccount(signal))?.publicKey,
    [account, publicKey],
    'live',
  );
  if (!player || account === undefined) {
    return (
      <Page title="Wallet">
        <div class="columns">
          <ActionSection title="Start playing">{null}</ActionSection>
          <ReadOnlyState />
        </div>
      </Page>
    );
  }
  const isKeyReplaced = keyQuery.status === 'ready' && keyQuery.value !== publicKey;
  const prices = monitor.state.value?.summary.ledger.prices;
  return (
    <Page
      title="Wallet"
      subtitle={
        <>
          {isKeyReplaced ? (
            <>
              This browser holds only an earlier key of <IndexLink kind="address" index={account} />
              .
            </>
          ) : player.hasPasskey.value ? (
            <>
              Your passkey holds the key of <IndexLink kind="address" index={account} />. This
              browser forgets the key when you close the page.
            </>
          ) : (
            <>
              This browser holds the key of <IndexLink kind="address" index={account} />, and
              clearing its site data deletes it. Only a backup restores it.
            </>
          )}
          {prices && ` A transfer costs a fee of ${formatCoins(prices.spaceUnit)}.`}
        </>
      }
    >
      <AccountView account={account} action={!isKeyReplaced && <FaucetForm player={player} />}>
        <nav class="row" aria-label="Wallet">
          <a class="button" href="/keys">
            Backup and keys
          </a>
          <a class="button" href="/grants">
            Scoped keys
          </a>
          <a class="button" href="/swap">
            Swap items
          </a>
          <a class="button" href="/sign">
            Sign a request
          </a>
        </nav>
        <Proposals player={player} account={account} />
        <div class="columns equal">
          <Section title="Mint an item">
            <ActionForm
              submitLabel="Mint"
              createOperation={(values) => ({
                type: 'mint_item',
                name: readName(values, 'Item name'),
              })}
            >
              <Field label="Item name" />
            </ActionForm>
          </Section>
          <Section title="Send coins">
            <ActionForm
              submitLabel="Send"
              createOperation={(values) => ({
                type: 'transfer',
                recipient: readRecipient(values, client.chainId, account),
                amount: readDecimal(values, 'Amount', 0, 'positive'),
              })}
            >
              <Field label="Recipient address" />
              <Field label="Amount" isNumeric />
            </ActionForm>
          </Section>
        </div>
      </AccountView>
    </Page>
  );
}

function Proposals({ player, account }: { player: Player; account: number }) {
  const { chainId } = useExplorer().client;
  const proposals = player.outbox.proposals.value.filter(
    ({ transaction }) =>
      hasSigned(transaction, account) ||
      player.storedKeys.value.some((key) => hasSigned(transaction, key)),
  );
  if (proposals.length === 0) return null;
  return (
    <Section title="Requests that you signed">
      <ul class="entries">
        {proposals.map(({ id, transaction }) => (
          <li key={id}>
            <div class="stack narrow">
              <BodySummary body={transaction.body} />
              <a class="small nowrap" href={getProposalPath(transaction, chainId)}>
                Status
              </a>
              <Withdrawal transaction={transaction} account={account} />
            </div>
          </li>
        ))}
      </ul>
    </Section>
  );
}
