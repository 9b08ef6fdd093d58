# Draw proofs

This is format 1. Its root of trust let retired groups forge proofs; see [roots-of-trust.md](roots-of-trust.md).

A winner must be able to show the result to somebody who has no node, years later. Online verification relied
on two things that such a reader lacks: nodes that serve key updates, and a clock by which the keys are recent.

## Root of trust

These options were reasoned about, and only the last was built.

| Option | Problem |
| --- | --- |
| The beacon and its group key alone | Nothing shows that the key belongs to the chain, or that its group was the selected one. |
| Always start at genesis | Nodes prune key updates after an evidence period, so no later draw could be exported. |
| Embed a checkpoint, and compare its `chain_id` | A forger writes the real chain ID next to his own keys. `--chain-id` would then check nothing. |
| Genesis where possible, otherwise a checkpoint that the verifier supplies | The verifier of a later draw needs a checkpoint. |

The verifier's checkpoint replaces the proof's instead of being compared with it. The hash chain of key changes
authenticates in both directions, so any checkpoint within the proof's range works.

Offline verification passes time 0 to `KeyHistory`, which turns off only the limit by the clock. The price is
that keys which leak after their bonds unlock can forge a proof. No offline check can date a signature.

## Size

One draw of 1,000,000 purchases by 10,000 accounts:

| Ticket list | File |
| --- | --- |
| Objects, as the API serves them | 31.9 MB |
| Pairs (chosen) | 8.9 MB |
| Pairs, saved again with an indentation of 4 | 52.9 MB |

A hex string of the binary encoding would be about as large as pairs, and a person could not find a purchase
in it.

## Time

`bench-draw` took 52 s to sell that draw out on one node with 500 ms rounds, in the dev profile.

The first release build took 1.05 s to verify it online, of which the client's CPU time was 0.42 s. The node
used 1.17 s of CPU time. A settled list is part of one record of block results, and once that had left memory,
each of the 100 pages read and decoded all of it. The node now keeps the last results that it loaded for a list
of several pages.

Medians of 15 runs, in three alternating sets, on a shared 32-core AMD EPYC guest at a load average of 44 to 75:

| | Without the cache | With it |
| --- | --- | --- |
| `draw verify` | 1,052 ms (800 to 1,207) | 468 ms (428 to 626) |
| `draw export` | 1,033 ms (856 to 1,250) | 498 ms (440 to 588) |
| The node's CPU time for one download | 1,170 ms | 180 ms |
| `draw verify --file` | 304 ms | 293 ms |

The same tickets in 100 purchases take 17, 22 and 12 ms. What remains is the client's CPU time, for parsing and
for a hash chain that cannot be computed in parallel. Readers of two long lists at once still evict each other.

Three changes preceded the first measurement, so they have no figure of their own: the list is hashed once
instead of twice, four pages are in flight, and the timeout grows with the number of pages.

## The size of a block's results

A record of block results held at most 64 MiB, and no rule bounded the purchases that one block settles. By
reasoning, 13 to 33 million purchases, at 5 to 2 bytes each, make that write fail on every node. A run toward
14.2 million ended at 8.7 million, when the machine's disk was full.

Winners reach the limit much sooner. In a test, 45,000 draws of 256 prizes with one purchase each gave 69 MB of
results, for 90,000 coins in fees, and the write failed. A restart replays the block, so the chain would stop for good.

| Option | Result (reasoning) |
| --- | --- |
| Store no results above the limit | Every node loses that block's receipts and ticket lists |
| Raise the limit to 1 GiB (chosen at first) | Nothing is lost. The 500,000 draws that reach it also take 3 GB of state, which the flat fee already permits. |
| Bound the prizes and purchases of all unsettled draws | The only real bound, but whoever fills it with draws that never close stops all others. It needs a deposit. |

[Closing budgets](settlement-budget.md) have since removed the cause, and the limit is 512 MiB.
