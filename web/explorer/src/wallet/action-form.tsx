import { type Created, type GroupStep, type Operation, type SignOptions } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useEffect, useLayoutEffect, useRef, useState } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { Form } from '../components/form.js';
import { Section } from '../components/layout.js';
import { EmptyState } from '../components/status.js';
import { useExplorer } from '../context.js';
import { describePrediction } from '../text/failures.js';
import { Confirmation, type ConfirmationProps, interruptedDraft } from './confirmation.js';
import { PasskeyForms } from './passkey-forms.js';
import type { Player } from './player.js';
import { getProposalPath } from './proposal.js';
import type { StoredWallet } from './stored-wallet.js';
import { readRecords, selectVersions } from './versions.js';

/** A transaction that a form asks for. */
export interface TransactionRequest {
  /** Called again after the confirmation, so that a close time counts from then. */
  createSteps: () => GroupStep[];
  options?: SignOptions;
  /** The wallet that signs and pays, if that is not the active one. */
  wallet?: StoredWallet;
  renderDetails?: ConfirmationProps['renderDetails'];
  /** Runs after the confirmation, before anything is sent. */
  onConfirmed?: () => Promise<void>;
  onApplied?: ((created: Created) => Promise<void> | void) | undefined;
}

interface CommonProps {
  submitLabel: string;
  confirmLabel?: string;
  isPrimary?: boolean;
  isDisabled?: boolean;
  /**
   * Identifies the terms that the form shows, if the chain can change them. A change cancels a
   * confirmation that is open or in preparation, as an edit does.
   */
  termsKey?: string;
  children?: ComponentChildren;
}

type RequestResult = Promise<TransactionRequest> | TransactionRequest;

interface RequestFormProps extends CommonProps {
  createRequest: (values: FormData, account: number) => RequestResult;
}

interface WalletFormProps extends CommonProps {
  createRequest: (values: FormData) => RequestResult;
}

/** A {@link WalletForm} for a request of the active account. */
export function RequestForm({ createRequest, ...props }: RequestFormProps) {
  const { player } = useExplorer();
  function createOwnRequest(values: FormData) {
    const account = player?.account.peek();
    if (account === undefined) throw new Error('This browser has no account.');
    return createRequest(values, account);
  }
  return <WalletForm {...props} createRequest={createOwnRequest} />;
}

/**
 * A form that checks a transaction, has it confirmed, and sends it. `Activity` shows the progress
 * and the outcome. If another party must sign too, it opens the page that passes it on.
 */
export function WalletForm({
  createRequest,
  confirmLabel,
  termsKey,
  ...formProps
}: WalletFormProps) {
  const { client, player } = useExplorer();
  const { path, route } = useLocation();
  const [confirmation, setConfirmation] = useState<ConfirmationProps>();
  const editCount = useRef(0);
  const openConfirmation = useRef(confirmation);
  openConfirmation.current = confirmation;
  useEffect(
    () => () => {
      if (openConfirmation.current && location.pathname === path)
        interruptedDraft.value = openConfirmation.current.draft;
    },
    [],
  );
  // A layout effect runs before the browser paints the new terms beside the old confirmation.
  useLayoutEffect(() => {
    if (openConfirmation.current) interruptedDraft.value = openConfirmation.current.draft;
    cancelConfirmation();
  }, [termsKey]);

  async function submitRequest(values: FormData) {
    if (!player) return;
    const activeAccount = player.account.peek();
    const submittedEditCount = editCount.current;
    const { createSteps, renderDetails, onConfirmed, onApplied, wallet, ...request } =
      await createRequest(values);
    const account = wallet?.getAccount() ?? activeAccount;
    if (account === undefined) return;
    const records = await readRecords(client, createSteps());
    const createOptions = () => ({
      ...request.options,
      ...selectVersions(records, createSteps(), player.outbox.submissions.peek()),
    });
    const options = createOptions();
    const draft = await client.signGroup(createSteps(), options);
    const [quote, failure] = await Promise.all([
      client.quoteGroup(createSteps(), options),
      client.predictFailure(draft),
      wallet ? undefined : player.checkKey(),
    ]);
    if (failure)
      throw new Error(`This would fail. ${describePrediction(failure)} Nothing was sent.`);
    interruptedDraft.value = undefined;
    await player.outbox.dismissAppliedSubmissions();
    if (editCount.current !== submittedEditCount) return;

    for (;;) {
      const repeatId = player.outbox.findRepeat(draft, account)?.id;
      const isConfirmed = await new Promise<boolean>((resolveAnswer) =>
        setConfirmation({
          draft,
          records,
          account,
          quote,
          renderDetails,
          confirmLabel,
          isRepeat: repeatId !== undefined,
          resolveAnswer,
        }),
      );
      setConfirmation(undefined);
      if (!isConfirmed) return;
      // The prompt of a passkey must not consume the transaction's validity.
      await (wallet ?? player.getWallet()).openWallet();
      await onConfirmed?.();
      const transaction = await player.signTransaction(
        await client.signGroup(createSteps(), { ...createOptions(), maxFee: quote.maxFee }),
        wallet,
      );
      const submission = await player.outbox.addTransaction(transaction, account, repeatId);
      if (!submission) continue;
      if (submission.outcome.status === 'proposed') {
        route(getProposalPath(transaction, client.chainId));
        return;
      }
      const outcome = await player.outbox.sendSubmission(submission);
      return outcome.status === 'applied' ? onApplied?.(outcome.created) : undefined;
    }
  }

  function cancelConfirmation() {
    editCount.current++;
    openConfirmation.current?.resolveAnswer(false);
  }

  return (
    <div class="stack" onInput={cancelConfirmation}>
      <Form {...formProps} onSubmit={submitRequest} />
      {confirmation && <Confirmation {...confirmation} />}
    </div>
  );
}

interface ActionFormProps extends CommonProps, Pick<TransactionRequest, 'renderDetails'> {
  createOperation: (values: FormData) => Operation;
}

/** A {@link RequestForm} for one operation of the visitor. */
export function ActionForm({ createOperation, renderDetails, ...formProps }: ActionFormProps) {
  return (
    <RequestForm
      {...formProps}
      createRequest={(values, signer) => ({
        createSteps: () => [{ signer, operation: createOperation(values) }],
        renderDetails,
      })}
    />
  );
}

/** Returns a function that opens the page of a new record, unless the visitor has navigated away. */
export function useRecordRedirect(): (created: Created) => void {
  const { path, route } = useLocation();
  return (created) => {
    if ('id' in created && location.pathname === path) route(`/${created.type}/${created.id}`);
  };
}

/** Says why a page has no forms. It is empty on a site that can play. */
export function ReadOnlyState() {
  if (useExplorer().player) return null;
  return (
    <EmptyState>
      The explorer is read-only: the site has no faucet, or the browser’s storage is unusable.
    </EmptyState>
  );
}

export function FaucetForm({ player }: { player: Player }) {
  const hasAccount = player.account.value !== undefined;
  return (
    <Form
      submitLabel={hasAccount ? 'Get more coins' : 'Get free coins'}
      isPrimary={false}
      onSubmit={() => player.requestCoins()}
    />
  );
}

/** A section that needs an account. It offers the faucet instead, or is absent without one. */
export function ActionSection({ title, children }: { title: string; children: ComponentChildren }) {
  const { player } = useExplorer();
  if (!player) return null;
  if (player.account.value !== undefined) return <Section title={title}>{children}</Section>;
  return (
    <Section title={title}>
      <PasskeyForms player={player} />
      <p class="muted">
        Without a passkey, your browser creates a key. This is a test network, so the faucet funds
        either account.
      </p>
      <FaucetForm player={player} />
      <p class="small">
        Already have an account? <a href="/keys">Import your wallet</a>, or{' '}
        <a href="/keys">recover it</a>.
      </p>
    </Section>
  );
}
