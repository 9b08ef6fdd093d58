import { type Created, MAX_NAME_BYTES, type Operation } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';

import { Form, readInteger, readText } from '../components/form.js';
import { Section } from '../components/layout.js';
import { OperationSummary } from '../components/operation.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import type { Player } from './player.js';

export const MAX_U32 = 2n ** 32n - 1n;
const MAX_U64 = 2n ** 64n - 1n;

/** Returns the amount of coins in the field with `label`. */
export function readAmount(values: FormData, label: string): bigint {
  return readInteger(values, label, 0n, MAX_U64);
}

/** Returns the index of a record in the field with `label`. */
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
  createOperation: (values: FormData) => Operation;
  onApplied?: (created: Created) => void;
  children?: ComponentChildren;
}

/** A repeated operation that awaits the visitor's decision. */
interface Repeat {
  operation: Operation;
  resolveDecision: (isConfirmed: boolean) => void;
}

/**
 * A form that sends one operation, and asks before it sends the same one again. `Activity` shows the
 * progress and the outcome.
 */
export function ActionForm({ createOperation, onApplied, ...formProps }: ActionFormProps) {
  const { player } = useExplorer();
  const [repeat, setRepeat] = useState<Repeat>();

  async function submitOperation(values: FormData) {
    if (!player) return;
    const operation = createOperation(values);
    let transaction = await player.signOperation(operation);
    // No task runs between this check and the storing of an unconfirmed transaction.
    if (player.outbox.findRepeat(operation)) {
      const isConfirmed = await new Promise<boolean>((resolveDecision) =>
        setRepeat({ operation, resolveDecision }),
      );
      setRepeat(undefined);
      if (!isConfirmed) return;
      // The first signature was never sent, and may have expired during the question.
      transaction = await player.signOperation(createOperation(values));
    }
    const outcome = await player.outbox.sendTransaction(transaction);
    if (outcome.status === 'applied') onApplied?.(outcome.created);
  }

  return (
    <div class="stack" onInput={() => repeat?.resolveDecision(false)}>
      <Form {...formProps} onSubmit={submitOperation} />
      {repeat && <RepeatQuestion {...repeat} />}
    </div>
  );
}

/** It appears below the submit button, so the second click of a double click cannot confirm it. */
function RepeatQuestion({ operation, resolveDecision }: Repeat) {
  return (
    <div role="alert">
      <Notice tone="warning" title="You already sent this">
        <p>
          <OperationSummary operation={operation} />. Another transaction would execute in addition
          to the first.
        </p>
        <p class="row">
          <button onClick={() => resolveDecision(false)}>Do not repeat</button>
          <button onClick={() => resolveDecision(true)}>Repeat it</button>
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
