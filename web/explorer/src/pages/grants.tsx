import {
  type Budget,
  type BudgetKind,
  COIN,
  type Grant,
  type GrantTerms,
  isWeakKey,
  PERMISSIONS,
  type WithId,
} from '@dervanta/sdk';

import { UntilExpiry } from '../components/expiry.js';
import { Checkbox, Disclosure, Field } from '../components/form.js';
import { hasValue, readAddresses, readCount, readText } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { DURATION_LABEL, readAsset, readExpiry, readUnits } from '../components/market-fields.js';
import { PagedView } from '../components/paged-view.js';
import { Notice } from '../components/status.js';
import { HexValue } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatIdentifier, formatNumber } from '../text/format.js';
import { listDeficiencies, listGrantWarnings } from '../text/grants.js';
import { describeGrant } from '../text/market.js';
import { parseHash } from '../text/parse.js';
import {
  ActionForm,
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
} from '../wallet/action-form.js';

const REVOCATION_DETAILS = (
  <p class="small">
    A listing that a key has made stays until you cancel it, and anybody can buy the item. Check the
    prices in <a href="/wallet">your wallet</a>.
  </p>
);

export function GrantsPage() {
  const account = useExplorer().player?.account.value;
  return (
    <Page
      title="Scoped keys"
      subtitle="A grant lets a game’s key sign for your account, within budgets that nothing refills."
    >
      <ReadOnlyState />
      <div class="columns equal">
        {account !== undefined && <GrantList account={account} />}
        <GrantForm />
      </div>
    </Page>
  );
}

function GrantList({ account }: { account: number }) {
  const { client } = useExplorer();
  return (
    <Section title="Your grants" trust="reported">
      <PagedView
        listKey={String(account)}
        openList={(options) => client.unverified.listGrants(account, options)}
        renderEntry={(grant) => <GrantRow key={grant.id} {...grant} />}
        layout="entries"
        emptyText="The account has no grant that applies now. Any listing that a key has made stays until you cancel it."
      />
      <ActionForm
        submitLabel="Revoke all grants"
        isPrimary={false}
        renderDetails={() => REVOCATION_DETAILS}
        createOperation={() => ({ type: 'revoke_all_grants' })}
      >
        <p class="muted small">
          This also ends any grant that is pending, or that the list omits, such as a suspended one.
        </p>
      </ActionForm>
    </Section>
  );
}

function GrantRow({ id, terms }: WithId<Grant>) {
  return (
    <li>
      <div class="stack narrow">
        <HexValue hex={terms.publicKey} label="scoped key" />
        <p class="small">{describeGrant(terms)}</p>
        <UntilExpiry noun="grant" expiryTimeMs={terms.expiryTimeMs}>
          <PermissionWarnings {...terms} />
        </UntilExpiry>
        <ActionForm
          submitLabel={`Revoke grant ${formatNumber(id)}`}
          isPrimary={false}
          renderDetails={() => terms.permissions.includes('sell') && REVOCATION_DETAILS}
          createOperation={() => ({ type: 'revoke_grant', grant: id })}
        />
      </div>
    </li>
  );
}

function PermissionWarnings(terms: GrantTerms) {
  const warnings = listGrantWarnings(terms);
  return warnings.length > 0 ? <p class="small">{warnings.join(' ')}</p> : null;
}

function GrantForm() {
  const { client } = useExplorer();
  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const publicKey = parseHash(readText(values, 'Public key'));
    if (publicKey === undefined || isWeakKey(publicKey))
      throw new Error('Public key must be a valid key of 64 hex digits.');
    const permissions = PERMISSIONS.filter((name) => hasValue(values, formatIdentifier(name)));
    if (permissions.length === 0) throw new Error('Select at least one permission.');
    const terms: GrantTerms = {
      publicKey,
      permissions,
      counterparties: readAddresses(values, 'Counterparty addresses', client.chainId),
      budgets: await readBudgets(values),
      expiryTimeMs: await readExpiry(values, client),
    };
    const [deficiency] = listDeficiencies(terms);
    if (deficiency !== undefined) throw new Error(deficiency);
    const { version } = (await client.getGrantStatus(signer)).value;
    return {
      createSteps: () => [{ signer, operation: { type: 'create_grant', ...terms, version } }],
      renderDetails: () => (
        <Notice tone="warning" title="Whoever has this key can take all of these budgets">
          <HexValue hex={publicKey} label="scoped key" />
          <PermissionWarnings {...terms} />
        </Notice>
      ),
    };
  }
  return (
    <ActionSection title="New grant">
      <RequestForm submitLabel="Create the grant" createRequest={createRequest}>
        <Field label="Public key" hint="The key that the game has generated." />
        <fieldset>
          <legend>Permissions</legend>
          <div class="field-row">
            {PERMISSIONS.map((name) => (
              <Checkbox key={name} label={formatIdentifier(name)} />
            ))}
          </div>
        </fieldset>
        <Field
          label="Counterparty addresses"
          hint="The only creators of draws and tables, issuers of items and recipients of transfers that the key can use. They limit no buyer, seller or mint."
        />
        <div class="field-row">
          <Field label="Coins, with fees" defaultValue="1,000" isNumeric />
          <Field label={DURATION_LABEL} defaultValue="24" isNumeric />
        </div>
        <Disclosure title="Further budgets">
          <Field
            label="Items to give up"
            hint="Each listing, sale, transfer or burn of an item takes one."
            isNumeric
          />
          <div class="field-row">
            <Field label="Asset number" isNumeric />
            <Field label="Units to spend" />
            <Field label="Units to mint" />
          </div>
          <div class="field-row">
            <Field label="Collection number" isNumeric />
            <Field label="Items to mint" isNumeric />
          </div>
        </Disclosure>
      </RequestForm>
    </ActionSection>
  );
}

/** Returns the budgets whose fields are filled, in the ledger's order. */
function readBudgets(values: FormData): Promise<Budget[]> {
  if (
    hasValue(values, 'Asset number') &&
    !hasValue(values, 'Units to spend') &&
    !hasValue(values, 'Units to mint')
  )
    throw new Error('An asset number needs “Units to spend” or “Units to mint”.');
  if (hasValue(values, 'Collection number') && !hasValue(values, 'Items to mint'))
    throw new Error('A collection number needs “Items to mint”.');
  const readIssuedAsset = () => {
    if (readAsset(values) === COIN)
      throw new Error('A budget of units needs an asset number above 0.');
    return readAsset(values);
  };
  const fields: [string, () => BudgetKind][] = [
    ['Coins, with fees', () => ({ type: 'spending', asset: COIN })],
    ['Units to spend', () => ({ type: 'spending', asset: readIssuedAsset() })],
    ['Items to give up', () => ({ type: 'items' })],
    ['Units to mint', () => ({ type: 'minting', asset: readIssuedAsset() })],
    [
      'Items to mint',
      () => ({
        type: 'editions',
        collection: readCount(values, 'Collection number', 0, Number.MAX_SAFE_INTEGER),
      }),
    ],
  ];
  return Promise.all(
    fields
      .filter(([label]) => hasValue(values, label))
      .map(async ([label, readKind]) => {
        const kind = readKind();
        return {
          kind,
          amount: await readUnits(values, label, 'asset' in kind ? kind.asset : COIN),
        };
      }),
  );
}
