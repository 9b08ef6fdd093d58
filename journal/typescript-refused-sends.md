# A TypeScript send called an executed transaction refused

Models that tested the clients and reviewed the code found it. `sendTransaction` returned `refused` for a payment that was applied, when its endpoints lagged. The manual's `payOnce` and the example backend returned that as final, and the explorer said "It cost nothing". A payer who then signs again pays twice.

## Cause

A send counted refusals, and believed them unless it had itself seen a possible acceptance. It knew nothing of earlier calls, and took every API error for a non-acceptance, although a proxy can repeat a request.

## Fix

No answer of a node decides a send. `refused` remains for a body of format 2 that fails the local form check, and for a precheck that has sent nothing. `expired` and `unknown` carry the last refusal as `cause`.

- Resubmitting is not enough: a node of the last release refuses a wrong signature even after the expiry. So from `2D` on, each refused attempt also asks once for the outcome. The interval between attempts grows to a round.
- The form check skips format 1, which version 1 may have executed, and a `create_account` with a weak key, which a block can include.
- `executeOperation` now predicts what nodes would refuse. With an explicit `salt` it skips the precheck: an equal body may have executed, and have spent the very coins whose absence the precheck would report.
- `payOnce` checks a transaction only before it stores it, and its database calls are now safe for two workers. The released version of it [then never returned](endless-replacements.md) for a payer without coins.

The first version threw if the precheck's reads failed. The Rust SDK had met nodes that admit transactions while they serve no read, so a plain operation is now sent unchecked then.

## Cost

A plain operation reads its signer's account first, and a purchase also its draw. The latency was not measured again. A transaction that nodes refuse and no precheck catches, such as invalid evidence, now takes until its expiry or the timeout.

## Tests

`web/sdk/test/refusals.test.ts` fails nine times on the released SDK. `a payment that nodes refuse stays in the outbox, and executes once they accept it` covers the explorer. On 7 real nodes, with 2 cut off as the only endpoints, the resends of an applied payment and purchase now return `unknown`. No run put nginx or HAProxy in front of this SDK; a test proxy replaces the admission by a refusal instead.

Tests that expected `refused` from nodes' answers now expect `expired` or `unknown` with the same cause.
