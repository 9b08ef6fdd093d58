import { COIN, MAX_DECIMALS } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { Field } from '../components/form.js';
import { hasValue, readCount, readName, readRecipient } from '../components/form-values.js';
import { Fact, Page, Section } from '../components/layout.js';
import { readDecimal } from '../components/market-fields.js';
import { PagedView } from '../components/paged-view.js';
import { QueryView } from '../components/query-view.js';
import { AddressValue, IndexLink, Name, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount, formatNumber } from '../text/format.js';
import { formatDecimal } from '../text/market.js';
import {
  ActionForm,
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  useRecordRedirect,
} from '../wallet/action-form.js';

export function AssetsPage() {
  const { client, player } = useExplorer();
  return (
    <Page
      title="Assets"
      subtitle="An asset is a currency that its issuer mints. Names are not unique."
      actions={
        player && (
          <a class="button primary" href="/assets/new">
            Create an asset
          </a>
        )
      }
    >
      <Section title="Newest first" trust="reported" isPlain>
        <PagedView
          listKey="assets"
          openList={(options) => client.unverified.listAssets(options)}
          renderEntry={({ id, issuer, terms }) => (
            <li key={id}>
              <a class="card tile" href={`/asset/${id}`}>
                <div class="stack narrow">
                  <Name name={terms.name} />
                  <p class="muted small">
                    Asset {formatNumber(id)} by account {formatNumber(issuer)}
                  </p>
                </div>
              </a>
            </li>
          )}
          layout="tiles"
          emptyText="No asset exists."
        />
      </Section>
    </Page>
  );
}

export function AssetPage({ index }: { index: number }) {
  if (index !== COIN) return <IssuedAssetPage index={index} />;
  return (
    <Page
      title="Coins"
      subtitle="Asset 0 is the coin. It has no issuer and no decimals, and it pays every fee."
    >
      <p>
        <a href="/listings">Items for sale in coins</a>
      </p>
    </Page>
  );
}

function IssuedAssetPage({ index }: { index: number }) {
  const { client, player } = useExplorer();
  const query = useQuery((signal) => client.getAsset(index, { signal }), [index], 'live');
  const [account, title] = [player?.account.value, `Asset ${formatNumber(index)}`];
  const header = query.status === 'ready' && {
    heading: <Name name={query.value.value.terms.name} />,
    subtitle: title,
  };
  return (
    <Page title={title} {...header}>
      <QueryView query={query}>
        {({
          height,
          value: {
            issuer,
            supply,
            terms: { decimals, supplyCap },
          },
        }) => (
          <div class="columns">
            <Section
              title="Terms"
              trust="verified"
              action={<a href={`/listings?asset=${index}`}>Items for sale</a>}
            >
              <dl class="facts">
                <Fact label="Issuer">
                  <IndexLink kind="address" index={issuer} />
                </Fact>
                <Fact label="Issuer’s address">
                  <AddressValue account={issuer} />
                </Fact>
                <Fact label="Supply">
                  {formatDecimal(supply, decimals)}
                  {supplyCap
                    ? ` of at most ${formatDecimal(supplyCap, decimals)}`
                    : ', without a maximum'}
                </Fact>
                <Fact label="Decimals">{decimals}</Fact>
                <StateHeightFact height={height} />
              </dl>
              <p class="muted small">
                Anybody can copy a name. Compare the number and the issuer’s address with those that
                the game publishes.
              </p>
            </Section>
            {account !== undefined && (
              <HolderActions
                asset={index}
                account={account}
                decimals={decimals}
                isIssuer={issuer === account}
              />
            )}
          </div>
        )}
      </QueryView>
    </Page>
  );
}

interface HolderProps {
  asset: number;
  account: number;
  decimals: number;
  isIssuer: boolean;
}

function HolderActions({ asset, account, decimals, isIssuer }: HolderProps) {
  const { client } = useExplorer();
  const query = useQuery(
    (signal) => client.getAssetBalance(account, asset, { signal }),
    [account, asset],
    'live',
  );
  return (
    <div class="stack wide">
      <Section
        title="Your balance"
        trust={query.status === 'ready' ? 'verified' : undefined}
        action={<a href={`/wallet?list=statement&asset=${asset}`}>Statement</a>}
      >
        <QueryView query={query}>
          {({ value }) => <p class="figure">{formatDecimal(value, decimals)}</p>}
        </QueryView>
      </Section>
      {isIssuer && (
        <Section title="Mint units">
          <ActionForm
            submitLabel="Mint"
            createOperation={(values) => ({
              type: 'mint_asset',
              asset,
              amount: readDecimal(values, 'Amount to mint', decimals, 'positive'),
              recipient: account,
            })}
          >
            <Field label="Amount to mint" />
          </ActionForm>
        </Section>
      )}
      <Section title="Send units">
        <ActionForm
          submitLabel="Send"
          isPrimary={false}
          createOperation={(values) => ({
            type: 'transfer_asset',
            asset,
            amount: readDecimal(values, 'Amount', decimals, 'positive'),
            recipient: readRecipient(values, client.chainId, account),
          })}
        >
          <Field label="Recipient address" />
          <Field label="Amount" />
        </ActionForm>
      </Section>
      <Section title="Burn units">
        <ActionForm
          submitLabel="Burn"
          confirmLabel="Destroy them"
          isPrimary={false}
          createOperation={(values) => ({
            type: 'burn_asset',
            asset,
            amount: readDecimal(values, 'Amount to burn', decimals, 'positive'),
          })}
        >
          <Field label="Amount to burn" hint="You receive nothing for them." />
        </ActionForm>
      </Section>
    </div>
  );
}

export function CreateAssetPage() {
  const openRecord = useRecordRedirect();
  function createRequest(values: FormData, signer: number): TransactionRequest {
    const [name, decimals] = [
      readName(values, 'Asset name'),
      readCount(values, 'Decimals', 0, MAX_DECIMALS),
    ];
    const supplyCap = hasValue(values, 'Maximum supply')
      ? readDecimal(values, 'Maximum supply', decimals, 'positive')
      : null;
    return {
      createSteps: () => [
        { signer, operation: { type: 'create_asset', name, decimals, supplyCap } },
      ],
      renderDetails: () => (
        <p class="small">
          It has {formatCount(decimals, 'decimal')}, and{' '}
          {supplyCap
            ? `a supply of at most ${formatDecimal(supplyCap, decimals)}`
            : 'no maximum supply'}
          .
        </p>
      ),
      onApplied: openRecord,
    };
  }
  return (
    <Page
      title="Create an asset"
      subtitle="Its terms can never change. You mint its units afterwards."
    >
      <div class="columns">
        <ReadOnlyState />
        <ActionSection title="Terms">
          <RequestForm submitLabel="Create the asset" createRequest={createRequest}>
            <Field label="Asset name" />
            <Field label="Decimals" defaultValue="0" isNumeric />
            <Field label="Maximum supply" hint="Optional." />
          </RequestForm>
        </ActionSection>
      </div>
    </Page>
  );
}
