# What 3,000 faulty validators can cost one node

## Problem

Every queue had a limit for each peer and a total, and every invalid signature led to a ban. Neither is enough when the number of faulty peers times one peer's allowance exceeds the total, or when a peer can waste time without signing anything.

## Counterexamples

"Reproduced" means that the test in `crates/consensus/tests/faulty_peers` (1,600 validators, 480 faulty) failed before the change. The other rows follow from the constants.

| Attack | Effect | Change |
| --- | --- | --- |
| 32 peers request messages and do not read them | They hold all send queue memory, and the node drops its votes and batches | Each peer has a guaranteed allowance |
| 256 peers leave a 512 KiB message incomplete | Every batch above 16 KiB is discarded | Persistent peers have private buffers |
| Peers announce a streamed batch first and never deliver it | Reproduced: 1 s for each of them, at every height | Only neighbours and sources count, ordered by past timeouts |
| Peers claim a later height and never deliver | Reproduced: they take a lagging node's requests, at 3 s each | Neighbours and sources go first |
| Two validators in a row register keys `x` and `-x`, and vote first | Reproduced: a correct aggregator reports the identity, for which a collector that checks it bans the sender | The aggregator verifies the whole sum that it sends |
| Every faulty validator claims its whole row for 8 invented blocks | Reproduced: 3,840 invalid aggregates checked in one poll | Only aggregators count, and a ban covers all their votes |
| One skip vote in each row at the start of a view | Reproduced: it is verified and reported. Retries widen to 32 collectors. | It waits for the local timer or most of the row |
| 171 peers send messages for the next height | Early shares and votes wait 1.5 s for their retry | Each peer has 2 KiB |
| 128 peers each queue one 64 KiB frame in a busy mailbox | Other peers' votes are dropped | A first frame of up to 2 KiB is always queued |
| Guests forward invalid transactions | Their verification queued ahead of batches and shares | It has 32 slots in the clients' pool |

A collector at 10,000 validators can still be made to check about 720 aggregates (30% of 24 in each of 100 rows), or 0.6 s (computed), once for each ban period.

## Skip certificates

A pause keeps one skip certificate for each view. Two ways to bound that were rejected, by reasoning:

- **Keep only the newest.** A skip certificate for `v` does not exclude a commit certificate for `v - 1`, so a fresh block after it could fork.
- **Do not time out without a notarization.** The model check finds a deadlock in that variant.

A skip vote that also attests to all earlier skips would work, but validators that hold different certificates would then sign different messages. At 3.3 MB a day the growth does not justify a change to the voting rules.

## Forged transactions

The worst finding needed a change of design. Only the proposer verified a forwarded transaction, and
a relay hid its origin, so the proposer could ban nobody. Four validators could fill its 65,536
verification slots with forgeries and keep every block nearly empty (by reading the code).

| Option | Assessment |
| --- | --- |
| The entry node signs each message | Convicts the origin, but relays still carry the flood, and a guest has no key on the chain. |
| Fair queues at the proposer | A faulty origin spreads its flood over every correct relay. |
| **Each hop verifies** | One more check for each transaction, at one node. Every hop can ban its direct peer, and guests already took this path. |

A relay's checks run on a bounded share of the clients' pool, so a flood of valid transactions cannot
delay its votes. The checks against the state now come before the signature, since they are cheaper.
The `liars:forge-transactions` schedule exercises the ban.
