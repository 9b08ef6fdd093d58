# Verifying batches only where somebody waits

## Problem

At 3,000 tx/s with 500 ms rounds a validator without clients took about 0.13 core, against a target of 0.08. `perf` put a third of that on the verification thread, which woke 48 times a second. A short round is nearly always at its end, where every node verified each batch on arrival, because any node might be about to propose. A node with one entry of its own also verified every 25 ms during the votes.

## Decision

The beacon says who proposes, so only the public ranks verify at once. Rank 0 waits for its deferred batches, for at most `D / 50`. Other nodes verify when the view starts and when a proposal names a batch. An entry node is prompt only for a batch that holds one of its entries.

That last rule failed a test of admission under a flood. The limits follow the use of all lanes, so a node with a limited backlog stays prompt for every batch.

## Measurement

`testnet emulate` with 32 nodes for 35 s, old and new alternately, from release builds without LTO. Other jobs kept the machine's load above 100. A patched load generator used only 16 nodes. Cells are thousandths of a core, as the mean of the 8 cheapest of the other nodes. The new build also had the [changes for large sets](roles-at-ten-thousand.md) and a few unrelated commits.

| | Old | New |
| --- | --- | --- |
| Verification | 36.2, 36.4, 38.1 | 24.0, 23.8, 24.9 |
| Its wakeups in a second | 49, 49, 46 | 12, 14, 13 |
| Verification at the median entry node | 41, 41, 44 | 32, 31, 33 |
| Connections and data path | 39, 36, 39 | 37, 37, 42 |
| Consensus | 33, 28, 33 | 31, 33, 36 |
| Ledger | 12, 11, 12 | 13, 12, 14 |
| **Whole node** | 130, 121, 133 | 115, 116, 126 |
| p99 in seconds | 1.55, 1.53, 4.01 | 1.54, 1.54, 1.54 |

The cause of the slow third run of the old build is unknown. **The target is missed.**

## What is left

| Item | Cost | Note |
| --- | --- | --- |
| Connections and data path | 37 | About 340 wakeups a second, and 43% of its samples in the kernel. No function of the node has more than 2% of them, so it takes fewer messages. |
| Consensus | 33 | Mostly BLS. Among 32 nodes three quarters are aggregators and all are members; among 10,000 that is 6% and 4%. |
| Verification | 24 | 8 µs for each transaction, with decoding and key lookups. The signatures alone take 4.3 µs in sets of thousands. |
| Safety log, executor and publisher | 7 | They write 1.0 MB a second, which bounds the gain of fewer copies of a body. |

These were not built:

- **One verification for each height** would put 1,500 signatures before both the proposal and the prepare vote, which is about 20 ms of each height.
- **Sending the notarization only to vote collectors,** and checking it with the prepare certificate in one pairing product, saves an estimated 0.002 core. Members, later ranks and volunteers all use its arrival to stop, and would need another signal.
