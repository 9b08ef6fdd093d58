import { Field } from '../components/form.js';
import { Page, Section } from '../components/layout.js';
import { EmptyState } from '../components/status.js';
import { IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins } from '../text/format.js';
import {
  ActionForm,
  ActionSection,
  FaucetForm,
  readAmount,
  readIndex,
  readName,
} from '../wallet/action-form.js';
import { AccountView } from './account.js';

export const READ_ONLY_TEXT =
  'The explorer is read-only: the site has no faucet, or the browser’s storage is unusable.';

export function WalletPage() {
  const { monitor, player } = useExplorer();
  const account = player?.account.value;
  if (!player || account === undefined) {
    return (
      <Page title="Wallet">
        <div class="columns">
          {player ? (
            <ActionSection title="Start playing">{null}</ActionSection>
          ) : (
            <EmptyState>{READ_ONLY_TEXT}</EmptyState>
          )}
        </div>
      </Page>
    );
  }
  const prices = monitor.state.value?.summary.ledger.prices;
  return (
    <Page
      title="Wallet"
      subtitle={
        <>
          This browser holds the key of <IndexLink kind="address" index={account} />, and clearing
          its site data deletes it.
          {prices && ` A purchase or a transfer costs a fee of ${formatCoins(prices.spaceUnit)}.`}
        </>
      }
    >
      <AccountView account={account} action={<FaucetForm player={player} />}>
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
                recipient: readIndex(values, 'Recipient account'),
                amount: readAmount(values, 'Amount'),
              })}
            >
              <div class="field-row">
                <Field label="Recipient account" isNumeric />
                <Field label="Amount" isNumeric />
              </div>
            </ActionForm>
          </Section>
        </div>
      </AccountView>
    </Page>
  );
}
