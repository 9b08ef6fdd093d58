# Version 4 starts by a coordinated restart

## Problem

Version 3 was [activated by signal](version-3-rollout.md), and no node signalled by default. An upgraded chain therefore kept the bugs that version 3 fixed. The release also had to propose blocks of two versions, speak to old peers, and shape its answers for old clients, which excluded new fields and failure codes. Four known issues existed only on such mixed chains.

## Decision

A node reads every old format, and produces only the newest. The options were compared by reasoning.

| Option | Drawback |
| --- | --- |
| A rolling upgrade with a signal | Version 4 changes the clock, sync and lane messages. Both forms of each would run until the activation. |
| An activation height in the configuration | Operators must agree on a number, and old blocks must still be proposed below it. A mistyped one splits a node off. |
| Migrating at start | Nodes with different tips compute different roots. |
| The first fresh block has version 4 | Chosen, as [for version 2](version-1-migration.md). The chain pauses until a quorum has upgraded. |

A header is valid with version 4, or with the version that the old rules select. Consensus signs the latter only with a prepare certificate, which shows that a quorum of the old release has validated it. Signals remain for later versions.

A faulty collector that holds the only prepare certificate can choose between the old block and a fresh one after it has seen the beacon. No migration may therefore affect a winner. A test upgrades each stored chain after each of its heights, 210 in all, and compares the winners with those of the stored block. The choice does decide whether that one height samples a group.

## The command

A node could convert its files at start, but verifying old blocks can need a checkpoint, and a node that starts and then withholds blocks [has paused a chain](forged-blocks-of-the-previous-release.md). `dervanta upgrade` refuses before it changes a file.

Its order is: verify, bind the safety log, convert the data, and mark the data directory. The first plan converted the data and then bound the log. A kill between the two would have left a node that starts, finds an unbound log, and marks it incomplete for good. For the same reason a node checks its data directory before it opens its log.

The first interruption test cut the power at each write, and passed. A second one used the released fixtures, and also killed the process, repeated the command, and only then cut the power. It found a bug: the second run saw an unverified snapshot in `import/` already, so it synced no directory, and the power loss returned that snapshot to a directory that was marked as verified. A repeated step must sync even if it finds nothing to do.

## A run under load

Four nodes of `cd89f561` ran 1 s rounds with emulated wide-area delay and 400 transactions a second. All were killed once one had executed a block of 394 transactions in 8 lanes. The other three were upgraded to a development build, on a busy machine. They finished that block under version 3, and were voting under version 4 after 6 s. The fourth then joined, and the load checker replayed the chain from genesis without a violation. That is one run.

## What remains of version 1

No node proposes a block of version 1, accepts a new transaction of it, or exchanges its snapshots. Only the `state` crate depends on the frozen rules. Other code still names that version where its data outlives it: its groups and their keys, its vote tag in evidence, its history entries and index rows, and the proof formats that clients verify.

## Telling old programs to update

An old client fails on the new state summary with a verification error, which suggests a lying node. It states no version, but it requests `/v1/genesis` first, and prints the message of an error.

| Option | Drawback |
| --- | --- |
| Require `client_version` on that route | It breaks `curl` and every hand-written client. |
| Add a field whose name is the message | Only the Rust SDK rejects unknown fields, and proof files embed that response. |
| Refuse a request without `client_version` that has an old SDK's headers | Chosen. Another client without a `User-Agent` gets the same 400, whose message names the parameter. |

An old client that is already connected does not repeat that request, and reports a verification error until it restarts. An old node logs a failed handshake only at the debug level, so the new node logs the warning.

Unverified names, such as a pause's reason, are now open in both SDKs. The previous release had to report a suspended node under a wrong name because its clients rejected a new one. Operations, outcomes and kinds of history entries stay closed, because a client must not show what it cannot decode.
