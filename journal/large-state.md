# A state of 200 million items

## Problem

A node should hold 20 million accounts and 200 million items, half of them traded, in 5 GiB. It should restart in 30 s, and write 3 bytes for each byte of transactions at 30,000 tx/s, with snapshots. Nobody had created that state. The first target is met at the start of a node, and the other two are missed.

## Memory

| Part | Computed size |
| --- | --- |
| Named items: 6 bytes, or 17 once traded | 2.2 GiB |
| Their tree: 3.4 bytes an item | 0.65 GiB |
| Accounts and their tree | 0.85 GiB |

Named items therefore already fitted. An edition was stored through serde, and now has a packed row of about 11 bytes, or 19 once traded. Three unused values of the header's owner size select it, so no other row grew. A state of only editions would take about 4.4 GiB (computed).

The load generator's replay held each item as a record of over 100 bytes. It now keeps the genesis ledger, and copies a record on first use.

## Measurements

These are single runs of one node with named items, without LTO, on a shared machine with load averages of 30 to 70 on 32 cores. The files were in memory, so no time includes a disk.

| Measure | Reference state | Large state |
| --- | --- | --- |
| Creating the genesis | 9 s | 102 s |
| Its ledger file, which has the format of a snapshot | 0.2 GB | 6.8 GB |
| First start, until the node votes | 2 s | 40 s |
| Restart with 450,000 and 640,000 transactions to replay, CPU time | 2.9 s | 38 s |
| Peak resident memory of that restart, without an index | 201 MiB | 3.83 GiB |

The one node of the large run was also an archive with an index, and was offered 30,000 tx/s for 60 s. It applied 35% of them without a wrong answer, and peaked at 9.8 GiB. That excess was not attributed.

A second large restart took 43 s of CPU time. In the first, SHA-256 has 16% of the samples, looking up and validating names 19%, converting rows 10%, copying 13% and checking invariants about 9%. Hashing and reading alone would take about 8 s. One thread does all of it.

## Incremental snapshots

None was built. The assessments are arithmetic.

| Option | Assessment |
| --- | --- |
| Whole snapshots, as today | 6.8 GB every 10 minutes are 4.4 bytes for each byte of transactions at 30,000 tx/s. |
| Rewrite the changed chunks | Writes are scattered, so nearly every chunk of 1 MiB changes. |
| Store packed rows | Name indices depend on a node's history, and peers must offer equal bytes. |
| Local files of changed rows above a rare whole snapshot | The best candidate. It needs a record of the changed leaves, since holding the old state could double the memory. Retention, the index's base state and sync would each need to know the two kinds. A new node would have more blocks to fetch. |

## Copies of a body

A body is written to the safety log and to the block log, and its results add 0.8 of its size, mostly as two copies of each ID. A rewrite of the safety log copied the prepared body again once the log had grown fivefold, which added a quarter of a copy or less. The factor is now 32, with at most 64 MiB of growth.

The gain is not established. Two devnets of four nodes ran at once at 8,000 tx/s, which overloaded the shared machine. A validator wrote 3.21 bytes for each byte of its block log before the change, and 3.09 after it. Over the last 40 s the figures were 3.42 and 3.98: throughput had fallen, while the earlier IDs were retiring.

## Under load

The 35% above measured a single node that served every client on a busy machine. The next runs have five nodes with four threads and two load processes, on one idle machine of 32 cores without AVX-512 IFMA. They use loopback without any delay, and `f70d3d55` before its rebase, without LTO. The two states alternated, three times each, at 30,000 tx/s.

| Measure | Reference state | Large state |
| --- | --- | --- |
| Seconds of load | 40 | 20, 31 and 35, because the nodes started late |
| Applied | 99% | 99% |
| p99 at the first load process | 0.97, 0.91 and 0.87 s | 1.49, 1.03 and 1.04 s |
| Execution, in cores | 0.19 to 0.25 | 0.30 to 0.37 |
| Peak memory without an index | 324 to 353 MiB | 4.0 to 4.2 GiB |
| Peak memory with an index | 505 to 532 MiB | 6.8 to 7.1 GiB |
| First start, until a node follows the chain | 3 to 4 s | over 80, 49 and 45 s |

No answer was wrong. In the first large run, the second load process had at least one transaction without a receipt. A snapshot had started in each large run, and none had finished, so the memory at its end is unknown. A validator took about two cores, half of that for clients and forwarding, which a larger network divides.

Sixteen emulated nodes with packet delay did not fit that machine. With the reference state and 30,000 tx/s offered, they reached 15,300 to 16,400 and refused the rest with 429, while nearly all cores were busy. Signature checks alone take about 26 µs for each transaction on such a processor, or 1.4 cores at 55,000 tx/s.
