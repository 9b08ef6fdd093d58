import {
  type BodyDescription,
  computeTransactionId,
  decodeTransaction,
  describeBody,
  formatTransaction,
  listMissingSigners,
  parseTransaction,
  type SignerId,
  type Transaction,
} from '@dervanta/sdk';
import { useState } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Field, Form } from '../components/form.js';
import { hasValue, readFile, readText } from '../components/form-values.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OutcomeDetail } from '../components/operation.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { SignerList, StepList } from '../components/step-list.js';
import { HexValue, IndexLink, Name, RelativeTime } from '../components/values.js';
import { useExplorer } from '../context.js';
import { downloadJson } from '../download.js';
import { formatNumber } from '../text/format.js';
import { getErrorMessage, sanitizeMessage } from '../text/sanitize.js';
import { Cost } from '../wallet/cost.js';
import type { Player } from '../wallet/player.js';
import { findRefusalReason, getProposalPath, listOwnOperations } from '../wallet/proposal.js';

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
    const outcome = receiptQuery.value.value;
    const isApplied = outcome.type === 'applied';
    return (
      <Notice
        tone={isApplied ? 'success' : 'danger'}
        title={isApplied ? 'The request is complete' : 'The request failed'}
      >
        <p>
          {!isApplied && <OutcomeDetail outcome={outcome} />}{' '}
          <a href={`/tx/${id}`}>See the receipt</a>.
        </p>
      </Notice>
    );
  }
  if ((monitor.height.value ?? 0) >= expiry) {
    return (
      <Notice tone="neutral" title="The request has expired">
        <p>No later block can include it.</p>
      </Notice>
    );
  }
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
        failure ? (
          <Notice tone="warning" title="The request cannot execute now">
            <p>{sanitizeMessage(failure.message)}</p>
          </Notice>
        ) : player && missingSigners.length === 0 ? (
          <Section title="Everybody has signed">
            <Form
              submitLabel="Send"
              onSubmit={async () => {
                await player.outbox.sendTransaction(transaction);
              }}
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

interface SignatureFormProps extends ProposalProps {
  player: Player;
  account: number;
  role: SignerId['type'];
}

function SignatureForm({ transaction, description, player, account, role }: SignatureFormProps) {
  const { chainId, genesis } = useExplorer().client;
  const { route } = useLocation();
  // A link opens this form, so one click must not suffice to sign.
  const [isChecked, setIsChecked] = useState(false);
  const refusalReason = findRefusalReason(description, account, role);
  if (refusalReason !== undefined)
    return (
      <Notice tone="danger" title="This site does not sign this request">
        <p>{refusalReason}</p>
      </Notice>
    );

  async function signProposal() {
    if (role === 'account') await player.checkKey();
    const signed = await (role === 'account'
      ? player.signTransaction(transaction)
      : player.getWallet().cosignTransaction(chainId, transaction));
    if (listMissingSigners(signed).length === 0) {
      await player.outbox.sendTransaction(signed);
      return;
    }
    player.outbox.addProposal(signed);
    route(getProposalPath(signed), true);
  }
  const maxFee = transaction.body.maxFee ?? genesis.parameters.transactionFee;
  return (
    <Section title="Your signature">
      <p>
        {role === 'key'
          ? 'You approve this purchase with the draw’s admission key.'
          : listOwnOperations(description, account).length === 0
            ? 'You are the sponsor: you pay the fee, and nothing else.'
            : 'You authorize each step in your name. Check the collection and the issuer of each item, since anybody can copy a name.'}
      </p>
      <Cost
        description={description}
        account={account}
        quote={{ fee: maxFee, maxFee, deposit: 0n }}
      />
      <Form
        submitLabel={listMissingSigners(transaction).length > 1 ? 'Sign' : 'Sign and send'}
        isDisabled={!isChecked}
        onSubmit={signProposal}
      >
        <label class="choice">
          <input
            type="checkbox"
            checked={isChecked}
            onChange={({ currentTarget }) => setIsChecked(currentTarget.checked)}
          />
          I have checked what it does
        </label>
      </Form>
    </Section>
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
