# The marketplace API of the TypeScript SDK

## Problem

A group is encoded with signer indices, a payer index and a bit mask of references. A game's developer should write none of
those, and a mistake in a transaction with several signers gives away somebody's items. The options are compared by reasoning,
unless a figure is given.

## Building a group

| Option | Assessment |
| --- | --- |
| The encoded `AtomicGroup` as an option | No code, but a wrong index is still a valid transaction. |
| A mutable builder, like Algorand's composer | It needs a status, and separate calls for local and remote signers. |
| A list of `{ signer, operation }` | Chosen. A party that is passed with its key signs at once, and one that is only named leaves a gap. A single operation is the list of one, so sponsors and cosigners needed no second path. |

`describeBody` returns the same list, so a cosigner compares it with the one that it expects. The shared vectors check that
building from the description gives the original ID.

The encoding has separate variants for a draw with rules and a purchase with a total. The SDK shows them as optional fields of
`create_draw` and `buy_tickets`. Otherwise a sponsor's check for `buy_tickets` would miss half of all purchases.

A sponsor's signature also authorizes every step that names the sponsor. The obvious server, which checks that it is the payer
and signs, can therefore be emptied by its first request. `sponsorTransaction` refuses such a step, and requires a fee limit.

## Failures that the client can detect

| Option | Assessment |
| --- | --- |
| Check the form only | A mint above the cap, or a close time in seconds, costs a fee and returns a code without values. |
| Ask a node to simulate | No such route exists, and its answer would have no proof. |
| Simulate every transaction on proven records | It adds a round trip and often a pairing to each purchase. |
| The same, except for plain transfers, listings and purchases | Chosen. Those are still checked if they name an ID beyond the known counts, which costs nothing otherwise. |

The simulation repeats rules of the ledger, so a test sends each refused transaction anyway and compares the failure and its index.
That found one difference in 24 cases: a burned item is `unknown_item`, and not `not_item_owner`. A predicted failure is
checked again after two network delays, since a node may lack a block that the caller has seen elsewhere.

## Statements

Rows have no proofs, so the SDK proves their sum. A first design read each account with a proof, and its statement up to that height.
That gives 1,000 statements at several heights, with a pairing for each height. One request for 1,000 balances gives a single height.
A statement that does not sum counts as a false answer, and the next indexed node is asked.

## The example application

Every transaction goes through an outbox with a key for each job. The alternative, a progress marker for each stage, needs recovery
code in every stage. With the outbox, a restart runs all stages again, and skips the finished jobs in 1.4 s.

A kill at a random time rarely meets the moment that matters. The test's proxy forwards one request of the second batch of
rewards, and kills the process before the answer. Rewards are then in all four states: recorded, sent, stored and not signed.
A separate run killed the application 22 times at random, in seven of its eight stages. It ended with exactly 1,000 new accounts, 100,000 new items and
1,000 exact statements.

Testing recovery across a key change found a fault in the node. It checked the signature before it looked for the ID, so an applied
transaction of the old key was `refused` when it was sent again, and a backend would have paid twice.

Seconds for each stage, one run each, on a four-node devnet of the development profile, on a shared 32-core guest:

| Stage | 500 ms rounds, load average 128 | 5 s rounds, load average 33 |
| --- | --- | --- |
| Onboard 1,000 players, each with a recovery key | 6.7 | 5.5 |
| Create a collection and mint 100,000 items | 1.1 | 9.2 |
| Tiered draw: 1,000 tickets with three signatures each, and 501 verified winners | 4.2 | 15.4 |
| Refunded draw, which lasts 10 s and 4 rounds | 13.1 | 35.0 |
| Two gifts and a swap | 0.9 | 9.5 |
| Recovery of a key | 0.5 | 5.0 |
| The 750 rewards after the kill | 1.8 | 14.9 |
| Reconcile 1,000 statements | 5.0 | 1.9 |

The mint takes two rounds, because its ten transactions need the collection's ID. At 5 s rounds it therefore has almost no margin
below 10 s, and exceeds that if the first transaction just misses a block.

On larger inputs, with 500 ms rounds: a draw of 20,000 purchases and 12,000 winners took 0.33 s in `verifyDraw`, and 0.52 s in `verifyTickets` for
the holder of all its tickets. A statement of 35,124 rows took 2.2 s, and 1,100 past balances 0.44 s.

## The expiry of a purchase

A purchase that no block included by its draw's close stayed undecided until its default expiry, a minute later. Block
timestamps are at least a round interval apart, so any final block gives an upper bound on the last height that sells tickets.
Slow rounds and pauses only lower the true height, so the bound cannot cut off a timely purchase. The client remembers the close
times of the last 4,096 draws that it verified. Reading the draw for each purchase was rejected, since it adds a round trip
to a rush. `executeGroup` now signs after its precheck, which reads the draw.

A fixed margin of three blocks was the first version. It gives every purchase of a draw's last minute one expiry, and one block
sorts and hashes all IDs of an expiry. The salt now spreads them over four blocks, against 12 before at 5 s rounds. The
cost of that in a rush is not measured. The wait after the closing block is 15 to 30 s at those rounds, and 1.5 to 3 s at 500 ms (computed).
