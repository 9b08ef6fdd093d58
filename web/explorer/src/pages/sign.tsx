import {
  type BodyDescription,
  type Client,
  computeTransactionId,
  decodeTransaction,
  describeBody,
  FormatError,
  formatTransaction,
  type Hex,
  listMissingSigners,
  parseTransaction,
  type Transaction,
} from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { classifyFailure } from '../chain/failure.js';
import { useQuery } from '../chain/use-query.js';
import { Field, Form } from '../components/form.js';
import { hasValue, readFile, readText } from '../components/form-values.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OutcomeDetail } from '../components/operation.js';
import { PreviousOutcome } from '../components/previous-outcome.js';
import { QueryView } from '../components/query-view.js';
import { LoadingState, Notice } from '../components/status.js';
import { SignerList, StepList } from '../components/step-list.js';
import { HexValue, IndexLink, Name, RelativeTime } from '../components/values.js';
import { useExplorer } from '../context.js';
import { downloadJson } from '../download.js';
import { describePrediction } from '../text/failures.js';
import { formatNumber } from '../text/format.js';
import { getProposalPath, hasSigned } from '../wallet/proposal.js';
import { SignatureForm } from '../wallet/signature-form.js';
import { isWithdrawn, Withdrawal } from '../wallet/withdrawal.js';

const DAMAGE_ADVICE = 'Copy all of it, or ask its sender for it again.';

interface ProposalProps {
  transaction: Transaction;
  description: BodyDescription;
  /** The link's `chain` parameter, which links of earlier releases lack. */
  linkChainId: Hex | undefined;
}

/** Shows a partly signed transaction from its bytes, which are all that a signature covers. */
export function SignPage() {
  const { transaction: bytes, chain } = useLocation().query;
  return (
    <Page
      title="Sign a request"
      subtitle="A swap, a sponsored fee or an approved purchase needs several signatures. Nothing happens until it has all."
    >
      {bytes === undefined ? (
        <ProposalInput />
      ) : (
        <DecodedProposal key={bytes} bytes={bytes} linkChainId={chain} />
      )}
    </Page>
  );
}

function ProposalInput() {
  const { chainId } = useExplorer().client;
  const { route } = useLocation();
  async function openProposal(values: FormData) {
    const [hasText, hasFile] = [hasValue(values, 'Link or text'), hasValue(values, 'Request file')];
    if (hasText === hasFile) throw new Error('Fill in either “Link or text” or “Request file”.');
    const text = hasText
      ? readText(values, 'Link or text')
      : await readFile(values, 'Request file').text();
    route(parseProposalPath(text, chainId));
  }
  return (
    <div class="columns decision">
      <Section title="Open a request">
        <Form submitLabel="Inspect the request" onSubmit={openProposal}>
          <Field label="Link or text" hint="Paste what you received, or choose its file." />
          <Field label="Request file" type="file" />
        </Form>
      </Section>
    </div>
  );
}

/** Returns the path of the request in `text`, which is a link or the content of a file. */
function parseProposalPath(text: string, chainId: Hex): string {
  const parameters = new URLSearchParams(URL.canParse(text) ? new URL(text).search : '');
  const bytes = parameters.get('transaction');
  try {
    return bytes === null
      ? getProposalPath(parseTransaction(chainId, text), chainId)
      : getProposalPath(decodeTransaction(bytes), parameters.get('chain') ?? undefined);
  } catch (cause) {
    const isOtherChain = cause instanceof FormatError && cause.path[0] === 'chain_id';
    throw new Error(
      isOtherChain
        ? 'The request does not name this chain.'
        : `The request is incomplete or damaged. ${DAMAGE_ADVICE}`,
      { cause },
    );
  }
}

function DecodedProposal({ bytes, linkChainId }: { bytes: string; linkChainId: Hex | undefined }) {
  const { chainId } = useExplorer().client;
  let proposal: ProposalProps;
  try {
    const transaction = decodeTransaction(bytes);
    proposal = { transaction, description: describeBody(transaction.body), linkChainId };
  } catch {
    return (
      <Notice tone="danger" title="The link is incomplete or damaged">
        <p>{DAMAGE_ADVICE}</p>
      </Notice>
    );
  }
  if (linkChainId !== undefined && linkChainId !== chainId) {
    return (
      <PreviousOutcome chainId={linkChainId} body={proposal.transaction.body}>
        <Notice tone="warning" title="The request belongs to another chain">
          <p>
            It may have executed there, for example before a relaunch. This site cannot sign it, and
            has no proof of its outcome.
          </p>
        </Notice>
      </PreviousOutcome>
    );
  }
  if (linkChainId === undefined && !hasSignature(proposal)) {
    return (
      <Notice tone="danger" title="The link names no chain">
        <p>
          It may have executed before a relaunch, or on another network, so this site does not sign
          it. Ask its sender for a new link.
        </p>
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
  description: { steps, payer, memo },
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
    (signal) =>
      client.getReceipt(id, { expiry, signal }).catch((error: unknown) => {
        // `useQuery` does not repeat after `pruned`, but another node may still supply the receipt.
        if (classifyFailure(error) !== 'pruned') throw error;
        throw new Error(`no node has a receipt for transaction ${id}`, { cause: error });
      }),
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
          {!isApplied && (
            <>
              <OutcomeDetail outcome={outcome} /> It was paid by{' '}
              <IndexLink kind="address" index={proposal.description.payer} />.
            </>
          )}{' '}
          {group?.type === 'failed' && `It failed at step ${group.operationIndex + 1}. `}
          <a href={`/tx/${id}`}>See the receipt</a>.
        </p>
      </Notice>
    );
  }
  const isReceiptLoading = receiptQuery.status === 'loading';
  if (isPastExpiry)
    return <ExpiryStatus {...proposal} id={id} isReceiptLoading={isReceiptLoading} />;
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
      : player?.storedKeys.value.includes(signer.publicKey),
  );
  return (
    <div class="decision stack wide">
      <QueryView query={failureQuery}>
        {(failure) =>
          player && isWithdrawn(transaction, player.outbox.submissions.value) ? (
            <Notice tone="neutral" title="The request is withdrawn">
              <p>Your cancellation is final, so the request has moved nothing and never will.</p>
            </Notice>
          ) : failure && isReceiptLoading ? (
            <LoadingState />
          ) : failure ? (
            <Notice tone="warning" title="The request cannot execute now">
              <p>{describePrediction(failure)}</p>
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
              signer={ownSigner}
            />
          ) : (
            <ProposalExport {...proposal} />
          )
        }
      </QueryView>
      {account !== undefined && hasSigned(transaction, account) && (
        <Withdrawal transaction={transaction} account={account} />
      )}
    </div>
  );
}

function hasSignature({ transaction, description }: ProposalProps): boolean {
  return listMissingSigners(transaction).length < description.signers.length;
}

/** Returns whether the link or a signature shows that `proposal` was made for the chain of `client`. */
async function isBoundToChain(
  client: Client,
  proposal: ProposalProps,
  signal: AbortSignal,
): Promise<boolean> {
  if (proposal.linkChainId === client.chainId) return true;
  const failure = await client.predictFailure(proposal.transaction, { signal });
  return failure?.code !== 'invalid_signature' && failure?.code !== 'unknown_sender';
}

/** The status of a request without a receipt, which no later block can include. */
function ExpiryStatus({
  id,
  isReceiptLoading,
  ...proposal
}: ProposalProps & { id: Hex; isReceiptLoading: boolean }) {
  const { client } = useExplorer();
  const query = useQuery(
    async (signal) => {
      // `isBoundToChain` then tells whether this chain is the one that matters.
      await client.verifyExpiry(proposal.transaction.body, {
        signedChainId: client.chainId,
        signal,
      });
      return { isBound: await isBoundToChain(client, proposal, signal) };
    },
    [id, proposal.linkChainId],
  );
  if (query.status === 'ready' && !query.value.isBound) {
    return (
      <Notice tone="warning" title="The request can no longer execute">
        <p>
          No block of this chain included it. But the link does not show for which chain it was
          made, so it may have executed before a relaunch.
        </p>
      </Notice>
    );
  }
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

function ProposalExport({ transaction, linkChainId }: ProposalProps) {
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
      <HexValue hex={location.origin + getProposalPath(transaction, linkChainId)} label="link" />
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
