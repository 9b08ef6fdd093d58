/** Mistakes that need no state to be detected. */

import { expect, test } from 'vitest';
import { createPlan } from '../src/calls/parties.js';
import {
  describeBody,
  type DrawRule,
  formatAddress,
  type GroupStep,
  type Operation,
  parseAddress,
  type SignOptions,
  Wallet,
} from '../src/index.js';
import { createBody } from '../src/transaction/body.js';

const CHAIN_ID = '07'.repeat(32);
const CONTEXT = { height: 1, roundIntervalMs: 5000, prices: { spaceUnit: 1n, stateByte: 1n } };
const { publicKey } = Wallet.generate();
const TIER = { type: 'prize_tier', winnerCount: 2, amount: 1n, revenueSharePpm: 600_000 } as const;
const MINT = { type: 'mint_item', name: 'Sword' } as const;
const EDITIONS = { type: 'mint_editions', collection: 0, count: 2, recipient: 0 } as const;

function buildBody(steps: GroupStep[], options: SignOptions = {}) {
  return createBody(createPlan(steps, options), CONTEXT, options);
}

function describeDraw(...rules: DrawRule[]) {
  return {
    type: 'create_draw',
    name: '',
    ticketPrice: 1n,
    ticketCap: 500,
    closeTimeMs: 1n,
    prizes: [],
    rules,
  } satisfies Operation;
}

const LARGE_DRAW = {
  ...describeDraw(),
  prizes: Array.from({ length: 256 }, () => ({ type: 'coins', amount: 2n ** 60n }) as const),
};

test.each<[string, GroupStep['operation'][]]>([
  ['operation: expected an object', [undefined as never]],
  ['steps: expected 1 to 16 operations', []],
  ['steps: expected 1 to 16 operations', Array<Operation>(17).fill(MINT)],
  [
    'steps.1.operation.count: expected an integer from 1 to 10000',
    [MINT, { ...EDITIONS, count: 10_001 }],
  ],
  ['steps.0.operation: only the last step may', [EDITIONS, MINT]],
  ['steps.1.operation: exit cannot have', [MINT, { type: 'exit', validator: 0 }]],
  [
    'createdBy 0 is not the index of an earlier step',
    [{ type: 'burn_item', item: { createdBy: 0 } }],
  ],
  ['earlier step that creates the draw', [MINT, { type: 'cancel_draw', draw: { createdBy: 0 } }]],
  [
    'operation.publicKey: expected the new key among cosigners',
    [{ type: 'change_key', publicKey }],
  ],
  [
    'operation.recoveryKey: expected an Ed25519 public key',
    [{ type: 'set_recovery_key', recoveryKey: '00'.repeat(32) }],
  ],
  ['operation.prizes: expected 1 to 12000 prizes', [describeDraw()]],
  [
    'operation.prizes: expected at most ticketCap (500)',
    [describeDraw({ ...TIER, winnerCount: 501 })],
  ],
  ['operation.ticketCap: expected an integer', [{ ...describeDraw(TIER), ticketCap: 0 }]],
  ['operation.rules: revenueSharePpm sums to 1200000', [describeDraw(TIER, TIER)]],
  [
    'operation.rules.2: expected at most one fixed_date',
    [describeDraw(TIER, { type: 'fixed_date' }, { type: 'fixed_date' })],
  ],
  [
    'operation.rules.1: only a relaunch can set previous_beacon',
    [
      describeDraw(TIER, {
        type: 'previous_beacon',
        chainId: '00'.repeat(32),
        beacon: {
          height: 1,
          signature: '00'.repeat(48),
          previousSignature: '00'.repeat(32),
          randomness: '00'.repeat(32),
          groupId: 0,
          groupPublicKey: '00'.repeat(96),
        },
      }),
    ],
  ],
  [
    'operation.rules.1.ticketCount: expected at most',
    [describeDraw(TIER, { type: 'min_ticket_count', ticketCount: 501 })],
  ],
  ['bytes; expected at most 4096', [LARGE_DRAW, LARGE_DRAW]],
])('does not sign, and reports: %s', (message, operations) => {
  expect(() => buildBody(operations.map((operation) => ({ signer: 0, operation })))).toThrow(
    message,
  );
});

test('does not let a key without an account request an operation', () => {
  const step = { signer: publicKey, operation: MINT };
  expect(() => buildBody([step])).toThrow('steps.0.signer: expected a signer that has an account');
  expect(() => buildBody([{ ...step, signer: 0 }, step])).toThrow(
    'steps.1.signer: expected an account, or a key',
  );
});

test('adds no group if the sender is its own sponsor', () => {
  expect(buildBody([{ signer: 3, operation: MINT }], { sponsor: 3 }).extensions).toEqual([]);
});

test('describes the steps, references and payer that it encoded', () => {
  const prizes = [
    { type: 'item', id: 0 },
    { type: 'coins', amount: 1n },
    { type: 'item', id: { createdBy: 0 } },
  ] as const;
  const steps = [
    { signer: 3, operation: MINT },
    { signer: 4, operation: { ...describeDraw(), prizes: [...prizes] } },
  ];
  const options = { sponsor: 4, cosigners: [publicKey], itemVersions: [{ item: 0, version: 7n }] };
  expect(describeBody(buildBody(steps, options))).toEqual({
    steps: steps.map(({ signer, operation }) => ({
      signer: { type: 'account', id: signer },
      operation,
    })),
    signers: [
      { type: 'account', id: 3 },
      { type: 'account', id: 4 },
      { type: 'key', publicKey },
    ],
    payer: 4,
    preconditions: [{ type: 'item', item: 0, versions: [7n] }],
  });
});

test('parses an address as people paste it, and rejects each mistyped character and another chain', () => {
  const address = formatAddress(CHAIN_ID, 1234);
  expect(parseAddress(CHAIN_ID, ` ${address.toUpperCase()}\r\n`)).toBe(1234);
  for (let index = 0; index < address.length; index++) {
    const mistyped =
      address.slice(0, index) + (address[index] === '5' ? '6' : '5') + address.slice(index + 1);
    expect(() => parseAddress(CHAIN_ID, mistyped)).toThrow(/^address: /);
  }
  expect(() => parseAddress('08'.repeat(32), address)).toThrow('another chain');
});
