# Immutable states and background snapshots

## Problem

One lock guarded the state. Execution held it for the whole block, and any slow reader delayed the next block. The
executor also serialized each snapshot itself, at the same height on every node, so the whole chain waited.

## Options

| Option | Drawback |
| --- | --- |
| Snapshots at different heights on each node | A syncing node needs equal snapshots from several peers, and each node would still stall. |
| `fork` and write from the child | Unsafe in a process with threads, and the page tables of a large state take long to copy. |
| Execute on a clone, and swap it in under the lock | A reader that holds the guard still delays the swap. |
| Publish each state as an `Arc` | Chosen. It needs the ledger's copy-on-write chunks. |

Only the last was built. The lock had also kept the state consistent with the pending set and with the tip's
certificate and beacon. Now the pending set's lock is taken first, and the other two are looked up by the height of the
state that the reader holds. Otherwise a reader of a closed draw could have computed winners from the wrong beacon.

Nobody sees the clone before it is published, so the block's fsync now overlaps its execution. That was not timed.

## Other waits for the snapshot thread

Moving the serialization was not enough. Reading the code showed four more:

| Wait | Now |
| --- | --- |
| The next snapshot joined the last | It is skipped. |
| A block repair joined it, while holding the executor | It excludes only pruning. |
| Pruning held the block log for all its removals | It yields after each segment. |
| A block's fsync could queue behind a whole snapshot of dirty pages | The snapshot is synced every 16 MiB. |

## Measurement

One node, 5 million accounts and 12 million items, 1 s rounds, a snapshot every 16 heights, no load; 32 shared cores with a
load average of 70 to 190. The new build continued the release's chain, so the runs did not alternate.

| Build | Snapshot | Longest gap between blocks after each snapshot |
| --- | --- | --- |
| `5491069`, release | 464 MB | 1.69, 1.41, 1.39, 1.01 s |
| Near `0450709`, development | 498 MB | 1.01, 1.02, 1.02, 1.01 s |

## A peer's snapshot

The ledger's frames are checked against its summary, but the membership state has no such tree, and a peer could have
1 GiB of it decoded. A smaller constant would refuse large true states. The membership's hash now covers its encoded
size instead. Computing that size takes 0.4 to 0.5 ms for a synthetic 35 MB of 10,000 validators and 1,000 dealings.
