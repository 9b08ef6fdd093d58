import { hashDocument, MAX_MINT_COUNT, type Operation } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { DocumentSection } from '../components/document.js';
import { Emblem } from '../components/emblem.js';
import { Field } from '../components/form.js';
import {
  hasValue,
  readAddress,
  readCount,
  readDocument,
  readName,
  readShare,
} from '../components/form-values.js';
import { CollectionBadge } from '../components/item.js';
import { Fact, Page, Section } from '../components/layout.js';
import { PagedView } from '../components/paged-view.js';
import { QueryView } from '../components/query-view.js';
import { renderCollectionTile, renderItemTile } from '../components/tiles.js';
import { AddressValue, IndexLink, Name, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatNumber, formatShare } from '../text/format.js';
import {
  ActionForm,
  ActionSection,
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  useRecordRedirect,
} from '../wallet/action-form.js';
import { BestOffers } from './offer.js';

const EMPTY_METADATA = { uri: '', hash: hashDocument(new Uint8Array()) };

export function CollectionsPage() {
  const { client, player } = useExplorer();
  return (
    <Page
      title="Collections"
      subtitle="Only its issuer can add items to a collection, up to a fixed supply."
      actions={
        player && (
          <a class="button primary" href="/collections/new">
            Create a collection
          </a>
        )
      }
    >
      <Section title="Newest first" trust="reported" isPlain>
        <PagedView
          listKey="collections"
          openList={(options) => client.unverified.listCollections(options)}
          renderEntry={renderCollectionTile}
          layout="tiles"
          emptyText="No collection exists."
        />
      </Section>
    </Page>
  );
}

export function CollectionPage({ index }: { index: number }) {
  const { client, collections, player } = useExplorer();
  const query = useQuery(
    async (signal) => {
      const [collection, mintable] = await Promise.all([
        client.getCollection(index, { signal }),
        client.getMintableCount(index, { signal }),
      ]);
      return { ...collection, mintableCount: mintable.value };
    },
    [index],
    'live',
  );
  const account = player?.account.value;
  const header = query.status === 'ready' && {
    heading: <Name name={query.value.value.terms.name} />,
    subtitle: <CollectionBadge collection={index} />,
    emblem: <Emblem index={index} isCollection />,
  };
  return (
    <Page title={`Collection ${formatNumber(index)}`} {...header}>
      <QueryView query={query}>
        {({ height, mintableCount, value: { issuer, terms, mintedCount } }) => (
          <>
            <div class="columns equal">
              <Section title="Terms" trust="verified">
                <dl class="facts">
                  <Fact label="Issuer">
                    <IndexLink kind="address" index={issuer} />
                  </Fact>
                  <Fact label="Issuer’s address">
                    <AddressValue account={issuer} />
                  </Fact>
                  <Fact label="Minted">
                    {formatNumber(mintedCount)} of at most {formatNumber(terms.supplyCap)}
                  </Fact>
                  {mintedCount + mintableCount < terms.supplyCap && (
                    <Fact label="Reserved">
                      {formatNumber(terms.supplyCap - mintedCount - mintableCount)} as prizes of
                      tables
                    </Fact>
                  )}
                  <Fact label="Royalty">{formatShare(terms.royaltyPpm)} of each sale</Fact>
                  <StateHeightFact height={height} />
                </dl>
                {!collections.isOfficial(index) && (
                  <p class="muted small">
                    Anybody can copy a name and metadata. Compare the number and the issuer’s
                    address with those that the game publishes.
                  </p>
                )}
              </Section>
              <div class="stack wide">
                {issuer === account && mintableCount > 0 && (
                  <MintForm index={index} issuer={issuer} mintableCount={mintableCount} />
                )}
                <BestOffers target={{ type: 'collection', id: index }} />
                {terms.metadata.uri !== '' && (
                  <DocumentSection title="Metadata" {...terms.metadata} />
                )}
              </div>
            </div>
            <Section
              title="Items"
              trust="reported"
              action={<a href={`/listings?collection=${index}`}>Items for sale</a>}
              isPlain
            >
              <PagedView
                listKey={String(index)}
                openList={(options) => client.unverified.listCollectionItems(index, options)}
                renderEntry={renderItemTile}
                layout="tiles"
                emptyText="The collection has no items."
              />
            </Section>
          </>
        )}
      </QueryView>
    </Page>
  );
}

function MintForm({
  index,
  issuer,
  mintableCount,
}: {
  index: number;
  issuer: number;
  mintableCount: number;
}) {
  const { chainId } = useExplorer().client;
  const maxCount = Math.min(mintableCount, MAX_MINT_COUNT);
  return (
    <Section title="Mint items">
      <ActionForm
        submitLabel="Mint"
        createOperation={(values) => ({
          type: 'mint_editions',
          collection: index,
          count: readCount(values, 'Number of items', 1, maxCount),
          recipient: hasValue(values, 'Recipient address')
            ? readAddress(values, 'Recipient address', chainId)
            : issuer,
        })}
      >
        <Field
          label="Number of items"
          hint={`At most ${formatNumber(maxCount)} at once.`}
          defaultValue="1"
          isNumeric
        />
        <Field label="Recipient address" hint="Optional. Without it, you receive the items." />
      </ActionForm>
    </Section>
  );
}

export function CreateCollectionPage() {
  const openRecord = useRecordRedirect();
  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    const operation: Operation = {
      type: 'create_collection',
      name: readName(values, 'Collection name'),
      supplyCap: readCount(values, 'Maximum supply', 1, Number.MAX_SAFE_INTEGER),
      royaltyPpm: readShare(values, 'Royalty in percent'),
      metadata: (await readDocument(values, 'Metadata URI', 'Metadata file')) ?? EMPTY_METADATA,
    };
    return {
      createSteps: () => [{ signer, operation }],
      renderDetails: () => (
        <p class="small">
          Its supply is at most {formatNumber(operation.supplyCap)}, and its royalty is{' '}
          {formatShare(operation.royaltyPpm)}.
          {operation.metadata.uri !== '' && (
            <>
              {' '}
              Its metadata is at <Name name={operation.metadata.uri} />.
            </>
          )}
        </p>
      ),
      onApplied: openRecord,
    };
  }
  return (
    <Page
      title="Create a collection"
      subtitle="Its terms can never change. You mint its items afterwards."
    >
      <div class="columns">
        <ReadOnlyState />
        <ActionSection title="Terms">
          <RequestForm submitLabel="Create the collection" createRequest={createRequest}>
            <Field label="Collection name" />
            <div class="field-row">
              <Field label="Maximum supply" defaultValue="100" isNumeric />
              <Field label="Royalty in percent" defaultValue="0" />
            </div>
            <Field
              label="Metadata URI"
              hint="Optional: where you publish the description of the items."
            />
            <Field label="Metadata file" type="file" hint="The collection stores only its hash." />
          </RequestForm>
        </ActionSection>
      </div>
    </Page>
  );
}
