# A faulty validator on real sockets

## Problem

The simulator has no transport, HTTP server or SDK, so it cannot show what 30% of lying processes cost a
client. A test needs a faulty node, and the production binary must hold none of its logic.

## Options

These were compared by reasoning.

| Option | Assessment |
| --- | --- |
| A Cargo feature in the node | Feature unification would compile the faults into a workspace build of `dervanta`. |
| A proxy in front of an honest node | It would repeat the handshake and the record layer, and has no key shares. |
| Two honest processes with one identity | Gives equivocation only. The simulator covers it. |
| Hooks around the replica's inputs and actions | Chosen. The honest replica does the work, and a behaviour rewrites and signs its output again. |

`sign-everything` is the exception: it ignores the replica, because each side of a partition has its own
height and view. An aggregator takes one prepare from a voter, so the node must know each peer's side. It
reads that from the devnet's partition files, as an adversary that controls the network would know it.

## Fault found: a faulty entry node cost two rounds

Honest nodes ban a validator that sends an invalid share or vote. It then still accepts transactions and
calls them pending. The SDK waited 11 s before it tried another node, chosen without regard to earlier
failures. It now waits one round interval and four network delays (7 s), and retries at the endpoints with
the fewest failures. The cost is a second submission of each pending transaction after an empty block or
in a backlog; that was not measured under a rush.

| p99, 10 nodes, `--wan` | Before | After | Target |
| --- | --- | --- | --- |
| `invalid-shares` | 16.3 s | 12.1 s | 15 s |
| `invalid-votes` | 16.6 s | 11.8 s | 15 s |
| `drop-transactions` | 25.2 s | 13.5 s | 25 s |

The last row also depends on how many faulty proposers a run draws: other runs after the change gave 18 to
21 s. Submitting to several nodes at once was not tried.

## Wrong guesses

- The first `share-flood` included invalid shares of the beacon after next. Honest collectors banned the
  sender, which ended the flood. It now names only invented blocks, and is never banned.
- The choice to propose a block to each side was first fixed at a view's first stream update, so a
  partition that started later could leave both sides with one block. By reasoning, that is why only one
  of three partitions showed different notarizations. The choice is now made for each message, and the
  one later run of `partition-liars` showed them.

## Measurements

`examples/measure_behaviours.rs`, release build, 30% faulty, 100 tx/s, 5 s rounds, 100 s of load with `--wan`
and 60 s without. The machine had 32 cores and a load average between 50 and 125. Each cell is the p99 in
seconds of one run of 11 to 25 blocks, so it shows the worst sequence of faulty proposers in that run. An
asterisk marks a run before the SDK change. Behaviours that share a letter in a column ran together.

| Behaviour | 10 nodes | 10, `--wan` | 30 nodes | 30, `--wan` |
| --- | --- | --- | --- | --- |
| none | | 5.8* | | |
| `equivocate` | 6.1 | 6.1* | 5.6 a | 6.6* |
| `late-proposal` | 6.6 | 6.6* | | 8.1* |
| `future-proposal` | 8.3 | 6.7* | | 8.0* a |
| `empty-proposal` | 10.4 | 14.8* | | 25.7 |
| `unfinished-proposal` | 7.7 | 8.5* | 10.6 b | 7.9* |
| `invalid-batch` | 7.7 | 8.1* | | 8.5* |
| `early-proposal` | 6.0 | 5.8* | | 8.0* a |
| `sign-everything` | 6.1 | 5.7* | 5.6 a | |
| `withhold` | 6.1 | 6.1* | | 7.2 b |
| `invalid-shares` | 12.1 | 12.1 | 11.9 c | 13.3 c |
| `invalid-votes` | 12.4 | 11.8 | 11.9 c | 13.3 c |
| `share-flood` | 6.1 | 6.2 | | 7.2 b |
| `drop-relay` | 6.0 | 6.1* | 10.6 b | 7.3* |
| `selective-reveal` | 5.8 | 5.8* | | 7.2 b |
| `drop-transactions` | 20.2 | 13.5 | 17.7 | 21.5 |
| `false-api` | 6.1 | 6.0* | | 7.2 b |
| `false-sync` | 6.0 | 5.8* | | 7.2 b |
| `random` | 13.4 | 14.3 | 19.7 | 16.5 |

No run had a violation, a transaction without an outcome, an exited node, or a ban of an honest node by
another. Outside partitions, every block was final in view 0. Under `share-flood`, no node exceeded 0.09
core or 24 MiB of resident memory at the end, against 0.03 core and 19 MiB with no fault. The runs are too
short to show slow growth.

One cell misses its target of 25 s: `empty-proposal` with 30 nodes drew 10 empty blocks among 21. By
reasoning, four faulty proposers in a row (probability 0.8%) delay a transaction by 21 to 26 s, and only
several proposers for each block would remove that tail.
