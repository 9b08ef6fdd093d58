# Cost of a read

The target is 20,000 account reads a second for each core, without delaying votes.

Figures are from `dervanta bench-reads` with 64 connections, against node 0 of a release devnet with 4
nodes, 2,000,000 accounts and 1 s rounds. Phases took 8 s. The shared 32-core guest had a load
average of 34 to 52, and repeats of one build differ by up to a factor of 1.8, so only large differences
count. "Pinned" confines every thread of the node to one core, which other processes could also use.

## Throughput

Reads a second for each core of the node's whole CPU time; one run each.

| Build | Without proof | With proof | Pinned, without | Pinned, with |
|---|---|---|---|---|
| Every read on a blocking thread | 9,500 | 8,200 | 20,300 | 18,600 |
| Record reads on the I/O thread | 36,200 | 21,500 | 54,300 | 25,100 |
| Also SIMD hex encoding, and nice 5 | 43,300 | 30,200 | 49,500 | 39,100 |

- In the first build `perf` put 41% to 51% of the samples in the kernel's context switch and wakeup.
  Now a record read calls `try_read` on the I/O thread, and goes to a blocking thread only if a writer
  holds or awaits the lock. New readers queue behind a waiting writer, so they cannot starve it.
- Hex encoding was then 14% of a read with a proof. A read without a proof encodes one key, so its
  change in the last row is noise. Nine further pinned runs of the last build, with the nice values
  below, gave 42,500 to 56,900 without proofs and 24,700 to 43,500 with proofs.
- In the second build, half of a read without a proof was kernel time.

| Not built | Reasoning |
|---|---|
| A blocking `read` on the I/O thread | Status and health requests would wait for the execution of each block. |
| Immutable state versions for readers | A copy-on-write state costs memory, and reads already meet the target. |
| Caching the certificate's JSON; another allocator | The target is met without them. |

## Priority

One pinned node with 500 ms rounds, with the nice value of its `clients` threads changed between runs:
three runs of each value, interleaved, with 4 s phases. Times are means of the median time from a
block's timestamp to its commit certificate.

| Nice value | Idle | Core saturated by reads |
|---|---|---|
| 0 | 23 ms | 28 ms |
| 5 (chosen) | 21 ms | 22 ms |
| 19 | 21 ms | 19 ms |

The idle phases alone range from 12 to 28 ms, so the effect is near the noise. An earlier pair of single
runs showed no gain from nice 5. Reasoning against 19: a client thread that is preempted while it holds
the state lock delays the executor, and on a busy machine receipts would wait for every other process.
