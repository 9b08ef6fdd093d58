import { type Created, MAX_NAME_BYTES, type Operation, type Quote } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';

import { Form, readInteger, readText } from '../components/form.js';
import { Section } from '../components/layout.js';
import { OperationSummary } from '../components/operation.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { formatCoins } from '../text/format.js';
import type { Player } from './player.js';

export const MAX_U32 = 2n ** 32n - 1n;
const MAX_U64 = 2n ** 64n - 1n;

/** Returns the amount of coins in the field with `label`. */
export function readAmount(values: FormData, label: string): bigint {
  return readInteger(values, label, 0n, MAX_U64);
}

/** Returns the index of an account in the field with `label`. */
export function readIndex(values: FormData, label: string): number {
  return Number(readInteger(values, label, 0n, MAX_U32));
}

/** Returns the name of an item or a draw in the field with `label`. */
export function readName(values: FormData, label: string): string {
  const name = readText(values, label);
  const byteCount = new TextEncoder().encode(name).length;
  if (byteCount === 0) throw new Error(`${label} must not be empty.`);
  if (byteCount > MAX_NAME_BYTES) {
    throw new Error(`${label} has ${byteCount} bytes; the maximum is ${MAX_NAME_BYTES}.`);
  }
  return name;
}

interface ActionFormProps {
  submitLabel: string;
  isPrimary?: boolean;
  isDisabled?: boolean;
  /** Asked before every submission. */
  warning?: Question;
  createOperation: (values: FormData) => Operation;
  onApplied?: (created: Created) => void;
  children?: ComponentChildren;
}

/** What the visitor must confirm before a transaction is sent. */
interface Question {
  title: string;
  content: ComponentChildren;
  confirmLabel: string;
}

type OpenQuestion = Question & { resolveAnswer: (isConfirmed: boolean) => void };

/**
 * A form that sends one operation. It asks first if that costs more than the base fee, or repeats
 * an earlier one. `Activity` shows the progress and the outcome.
 */
export function ActionForm({ createOperation, onApplied, warning, ...formProps }: ActionFormProps) {
  const { client, player } = useExplorer();
  const [question, setQuestion] = useState<OpenQuestion>();

  function askQuestion(newQuestion: Question): Promise<boolean> {
    return new Promise<boolean>((resolveAnswer) =>
      setQuestion({ ...newQuestion, resolveAnswer }),
    ).finally(() => setQuestion(undefined));
  }

  async function submitOperation(values: FormData) {
    const account = player?.account.peek();
    if (!player || account === undefined) return;
    const operation = createOperation(values);
    if (warning && !(await askQuestion(warning))) return;
    const quote = await client.quoteOperation(account, operation);
    const isCostly = quote.fee + quote.deposit > client.genesis.parameters.transactionFee;
    if (isCostly && !(await askQuestion(describeCost(quote)))) return;
    // A question takes time, so the close time and the expiry are chosen after it.
    const signOperation = () => player.signOperation(createOperation(values), quote.maxFee);
    let transaction = await signOperation();
    // No task runs between this check and the storing of a transaction that passes it.
    if (player.outbox.findRepeat(operation)) {
      if (!(await askQuestion(describeRepeat(operation)))) return;
      transaction = await signOperation();
    }
    const outcome = await player.outbox.sendTransaction(transaction);
    if (outcome.status === 'applied') onApplied?.(outcome.created);
  }

  return (
    <div class="stack" onInput={() => question?.resolveAnswer(false)}>
      <Form {...formProps} onSubmit={submitOperation} />
      {question && <QuestionNotice key={question.title} {...question} />}
    </div>
  );
}

function describeCost({ fee, maxFee, deposit }: Quote): Question {
  const depositText = ` The draw also holds a deposit of about ${formatCoins(deposit)} until it ends.`;
  return {
    title: `The fee is ${formatCoins(fee)}`,
    content: `If prices rise meanwhile, it is at most ${formatCoins(maxFee)}.${deposit > 0n ? depositText : ''}`,
    confirmLabel: 'Pay the fee',
  };
}

function describeRepeat(operation: Operation): Question {
  return {
    title: 'You already sent this',
    content: (
      <>
        <OperationSummary operation={operation} />. Another transaction would execute in addition to
        the first.
      </>
    ),
    confirmLabel: 'Repeat it',
  };
}

/** The second click of a double click was aimed at something else, so it confirms nothing. */
function QuestionNotice({ title, content, confirmLabel, resolveAnswer }: OpenQuestion) {
  return (
    <div role="alert">
      <Notice tone="warning" title={title}>
        <p>{content}</p>
        <p class="row">
          <button onClick={() => resolveAnswer(false)}>Cancel</button>
          <button onClick={({ detail: clickCount }) => clickCount < 2 && resolveAnswer(true)}>
            {confirmLabel}
          </button>
        </p>
      </Notice>
    </div>
  );
}

export function FaucetForm({ player }: { player: Player }) {
  const hasAccount = player.account.value !== undefined;
  return (
    <Form
      submitLabel={hasAccount ? 'Get more coins' : 'Get free coins'}
      isPrimary={!hasAccount}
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
      <p class="muted">
        This is a test network. Your browser creates a key, and the faucet funds its account.
      </p>
      <FaucetForm player={player} />
    </Section>
  );
}
