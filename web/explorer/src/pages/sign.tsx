import {
  type BodyDescription,
  computeTransactionId,
  decodeTransaction,
  describeBody,
  formatTransaction,
  type Hex,
  listMissingSigners,
  parseTransaction,
  type Transaction,
  type TransactionBody,
} from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Field, Form } from '../components/form.js';
import { hasValue, readFile, readText } from '../components/form-values.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OutcomeDetail } from '../components/operation.js';
import { QueryView } from '../components/query-view.js';
import { LoadingState, Notice } from '../components/status.js';
import { SignerList, StepList } from '../components/step-list.js';
import { HexValue, IndexLink, Name, RelativeTime } from '../components/values.js';
import { useExplorer } from '../context.js';
import { downloadJson } from '../download.js';
import { formatNumber } from '../text/format.js';
import { getErrorMessage, sanitizeMessage } from '../text/sanitize.js';
import { getProposalPath } from '../wallet/proposal.js';
import { SignatureForm } from '../wallet/signature-form.js';

interface ProposalProps {
  transaction: Transaction;
  description: BodyDescription;
}

/** Shows a partly signed transaction from its bytes, which are all that a signature covers. */
export function SignPage() {
  const bytes = useLocation().query.transaction;
  return (
    <Page
      title="Sign a request"
      subtitle="A swap, a sponsored fee or an approved purchase needs several signatures. Nothing happens until it has all."
    >
      {bytes === undefined ? <ProposalInput /> : <DecodedProposal key={bytes} bytes={bytes} />}
    </Page>
  );
}

function ProposalInput() {
  const { chainId } = useExplorer().client;
  const { route } = useLocation();
  async function openProposal(values: FormData) {
    const text = hasValue(values, 'Link or text')
      ? readText(values, 'Link or text')
      : await readFile(values, 'Request file').text();
    const bytes = URL.canParse(text) ? new URL(text).searchParams.get('transaction') : null;
    route(
      getProposalPath(bytes === null ? parseTransaction(chainId, text) : decodeTransaction(bytes)),
    );
  }
  return (
    <div class="columns">
      <Section title="Open a request">
        <Form submitLabel="Inspect the request" onSubmit={openProposal}>
          <Field label="Link or text" hint="Paste what you received, or choose its file." />
          <Field label="Request file" type="file" />
        </Form>
      </Section>
    </div>
  );
}

function DecodedProposal({ bytes }: { bytes: string }) {
  let proposal: ProposalProps;
  try {
    const transaction = decodeTransaction(bytes);
    proposal = { transaction, description: describeBody(transaction.body) };
  } catch (error) {
    return (
      <Notice tone="danger" title="The link is incomplete or damaged">
        <p>{getErrorMessage(error)}</p>
      </Notice>
    );
  }
  return (
    <div class="columns equal">
      <ProposalContent {...proposal} />
      <div class="stack wide">
        <ProposalStatus {...proposal} />
      </div>
    </div>
  );
}

function ProposalContent({
  transaction: { body },
  description: { steps, payer, memo, listingSequence },
}: ProposalProps) {
  const { client, monitor } = useExplorer();
  const statement = monitor.state.value?.certificate.statement;
  const { roundIntervalMs } = client.genesis.parameters;
  return (
    <Section title="What it does">
      <StepList steps={steps} />
      <dl class="facts">
        <Fact label="Sender">
          <IndexLink kind="address" index={body.sender} />
        </Fact>
        <Fact label="Fee paid by">
          <IndexLink kind="address" index={payer} />
        </Fact>
        {memo !== undefined && (
          <Fact label="Memo">
            <q>
              <Name name={memo} />
            </q>
            <p class="muted small">A memo has no effect.</p>
          </Fact>
        )}
        {listingSequence !== undefined && (
          <Fact label="Listing sequence">
            {formatNumber(listingSequence)}
            <p class="muted small">
              It fails after a listing or cancellation with a higher number.
            </p>
          </Fact>
        )}
        <Fact label="Valid until">
          height {formatNumber(body.expiry)}
          {statement && statement.height < body.expiry && (
            <>
              ,{' '}
              <RelativeTime
                timestampMs={
                  statement.timestampMs + (body.expiry - statement.height) * roundIntervalMs
                }
              />
            </>
          )}
        </Fact>
      </dl>
    </Section>
  );
}

function ProposalStatus(proposal: ProposalProps) {
  const { client, monitor, player } = useExplorer();
  const { transaction } = proposal;
  const { expiry } = transaction.body;
  const id = computeTransactionId(client.chainId, transaction.body);
  const isPastExpiry = (monitor.height.value ?? 0) >= expiry;
  const receiptQuery = useQuery(
    (signal) => client.getReceipt(id, { expiry, signal }),
    [id],
    'live',
  );
  const failureQuery = useQuery(
    (signal) => client.predictFailure(transaction, { signal }),
    [id],
    'live',
  );
  if (receiptQuery.status === 'ready') {
    const { value: outcome, group } = receiptQuery.value;
    const isApplied = outcome.type === 'applied';
    return (
      <Notice
        tone={isApplied ? 'success' : 'danger'}
        title={isApplied ? 'The request is complete' : 'The request failed'}
      >
        <p>
          {!isApplied && <OutcomeDetail outcome={outcome} />}{' '}
          {group?.type === 'failed' && `It failed at step ${group.operationIndex + 1}. `}
          <a href={`/tx/${id}`}>See the receipt</a>.
        </p>
      </Notice>
    );
  }
  const isReceiptLoading = receiptQuery.status === 'loading';
  if (isPastExpiry)
    return <ExpiryStatus id={id} body={transaction.body} isReceiptLoading={isReceiptLoading} />;
  if (
    player?.outbox.visibleSubmissions.value.some(
      (submission) => submission.id === id && submission.outcome.status !== 'refused',
    )
  ) {
    return <Notice tone="info" title="The request is sent" />;
  }
  const account = player?.account.value;
  const missingSigners = listMissingSigners(transaction);
  const ownSigner = missingSigners.find((signer) =>
    signer.type === 'account'
      ? signer.id === account
      : signer.publicKey === player?.publicKey.value,
  );
  return (
    <QueryView query={failureQuery}>
      {(failure) =>
        failure && isReceiptLoading ? (
          <LoadingState />
        ) : failure ? (
          <Notice tone="warning" title="The request cannot execute now">
            <p>{sanitizeMessage(failure.message)}</p>
            <p>
              It may also have executed already: no node has supplied a receipt, but that is no
              proof. Check your history before you trade or pay again.
            </p>
          </Notice>
        ) : player && missingSigners.length === 0 ? (
          <Section title="Everybody has signed">
            <Form
              submitLabel="Send"
              onSubmit={() => player.outbox.forwardTransaction(transaction)}
            />
          </Section>
        ) : player && account !== undefined && ownSigner ? (
          <SignatureForm
            key={account}
            {...proposal}
            player={player}
            account={account}
            role={ownSigner.type}
          />
        ) : (
          <ProposalExport transaction={transaction} />
        )
      }
    </QueryView>
  );
}

/** The status of a request without a receipt, which no later block can include. */
function ExpiryStatus({
  id,
  body,
  isReceiptLoading,
}: {
  id: Hex;
  body: TransactionBody;
  isReceiptLoading: boolean;
}) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.verifyExpiry(body, { signal }), [id]);
  if (query.status === 'ready') {
    return (
      <Notice tone="neutral" title="The request has expired">
        <p>It is proven that no block included it, and no later one can.</p>
      </Notice>
    );
  }
  if (query.status === 'loading' || isReceiptLoading) return <LoadingState />;
  return (
    <Notice tone="warning" title="The outcome is unknown">
      <p>
        The request is past its expiry, but no node has proven whether it executed. Check your
        history before you trade or pay again. The page keeps asking.
      </p>
    </Notice>
  );
}

function ProposalExport({ transaction }: { transaction: Transaction }) {
  const {
    client: { chainId },
    player,
  } = useExplorer();
  return (
    <Section title="Pass it on">
      <p>
        It still needs <SignerList signers={listMissingSigners(transaction)} />. Send them this link
        or the file. This page shows the result.
      </p>
      <HexValue hex={location.origin + getProposalPath(transaction)} label="link" />
      <button
        onClick={() =>
          downloadJson('dervanta-request.json', formatTransaction(chainId, transaction))
        }
      >
        Download the request
      </button>
      {player && player.account.value === undefined && (
        <p class="small">
          Is it meant for you? <a href="/keys">Import your wallet</a>, and open the link again.
        </p>
      )}
    </Section>
  );
}
