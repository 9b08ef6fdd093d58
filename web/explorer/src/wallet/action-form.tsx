import { type Created, MAX_NAME_BYTES, type Operation } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { Form, readInteger, readText } from '../components/form.js';
import { Section } from '../components/layout.js';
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
  createOperation: (values: FormData) => Operation;
  onApplied?: (created: Created) => void;
  children?: ComponentChildren;
}

/** A form that sends one operation. `Activity` shows its progress and its outcome. */
export function ActionForm({ createOperation, onApplied, ...formProps }: ActionFormProps) {
  const { player } = useExplorer();
  async function submitOperation(values: FormData) {
    const outcome = await player?.executeOperation(createOperation(values));
    if (outcome?.status === 'applied') onApplied?.(outcome.created);
  }
  return <Form {...formProps} onSubmit={submitOperation} />;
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
