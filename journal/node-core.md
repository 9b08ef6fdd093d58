# One node core for the node and the simulator

## Problem

The simulator had its own host of 896 lines. It discarded speculative execution, beacons and evidence, activated no protocol version, sent 5 of 22 operations, and kept blocks in a map. Recovery, pruning, repair and the checkpoint policy ran only in real processes, where a test cannot lose an unsynced write.

## Options

The comparison is reasoning. Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Shape of the core | One state machine, which would put execution and votes on one thread. A deterministic async runtime, which would mean rewriting the chain. | Components that post outputs to a `Host`. Returned lists did not suit the executor, which reports a block before its maintenance. |
| Files | A type parameter on every store; a global mount table | `StoragePath` carries its `FileSystem`. Any `Path` converts to it, but not the reverse, so `std::fs` on it does not compile. |
| Large networks | A lighter second host | The same core with two replaceable parts: the source of keys and groups, and the checks of entries |
| Memory of 1,000 disks | One vector for each file, which holds each block 2,000 times | Equal chunks of 8 KiB share one allocation. |
| Cost of real keys | A Cargo feature with fake BLS, which feature unification could put into a release | Nodes share each pairing's verdict. BLS arithmetic was about 70% of a profile before. |
| Forgers | Twins with current validators' keys, whose certificates are valid on the real chain too | Validators really exit and withdraw, and then restart on old disks. |
| Oracle for deletion | Ask the node, whose reads also trigger its repair | Read the disk through a second, read-only log. |

## Cost

These are single runs in the dev profile on a busy machine.

| Test | Second host | Node core |
| --- | --- | --- |
| A consensus schedule (CPU) | about 0.08 s | 0.14 s |
| 700 validators with a group of 400 | 39 s | 71 s |
| A pause of 5,000 views | 67 s | 160 s |
| A storage schedule (CPU) | | 2.7 s |

The latency study of 400 validators and 2 heights took 50 s of CPU for each row, and 0.7 GB. No larger study was repeated.

## Earlier bugs, put back

Each ran against the 200 storage schedules of CI, and `scripts/check-mutations.py` keeps it. Four of the five were found at the first attempt.

| Bug | First reported schedule | Violation |
| --- | --- | --- |
| [A start deletes the blocks above a damaged one](archive-gaps.md) | 1 | An intact block is lost. |
| [A node extends an expired tip](expired-tip.md) | 22 | It accepts a forged commit certificate. |
| [State certificates do not survive a restart](stored-state-certificates.md) | 1 | The certified height falls. |
| [Damage stays unnoticed](storage-scrub.md) | 51 | A block is not repaired. |
| [An unreadable snapshot stops every start](unreadable-snapshot.md) | Missed | The check excused any stop at `EIO`. It now excuses only a file without a substitute, and reports schedule 5. |

A sixth, [dealings without an fsync](dealings-lost-in-a-power-loss.md), is still missed. It does harm only beside invalid shares, which no storage schedule sends. The consensus schedules still find all 11 broken voting rules, each within 650 seeds.

## What it found

**A replica accepted a forged certificate just after a snapshot.** This took 1,071 storage schedules. The driver admitted consensus messages once the chain's tip was current. But the replica learns of a new tip later, through its queue, and meanwhile stayed at its expired height with that height's validators. It logged their commit certificate. The executor ignores a block below its tip, so nothing forged was stored in the chain or served to a client. The driver now also checks the age of the replica's own parent. `replica_at_an_expired_height_accepts_nothing_although_the_tip_is_current` holds that window open.

It also found [a copy of the safety records in each view](durability-as-an-input.md#a-copy-for-each-view).

## Wrong guesses

- The first oracle required every synced record after a power loss. But a segment's header [lags by one sync](storage-torn-tail-detection.md), and alone locates a record behind a corrupt one. A power loss can thus take those too. The memory file system never writes back by itself, so it shows that more often than a kernel would.
- A node with an expired state never caught up, because every validator that it knew had become a forger. It needs a current seed.
- An operator confirmed a tip that only a lying node held, and the others could not fetch it. The simulated operator now uses a correct node's checkpoint.
- The checker took a logged commit certificate for final even if the node's own vote in it was unsynced.

## Tests that changed

- One assumed pruning after 15 heights, but real logs prune 32 at a time. It now waits until the height is pruned.
- One cut the power as soon as the replica voted, which was durable only while a sync took no time. It now waits for the status that the node serves.
- One took the last commit vote of a log, whose order a restart changes. It now selects the height.
- One silenced the lanes by dropping their messages. Producers then propose batches that nobody can get, which is another scenario. With the second host it met its bounds for only 2 of 24 seeds. A height of 345 s was reported with the core, but did not reproduce: in 16 runs with 7 or 30 validators, each height ended by view 3, the first recovery view, within 31 s. With 7 validators, 27 heights together took 97 to 766 s. The test now stops the producers, runs three seeds, and executes 0 of 7 transactions without [its fix](silent-lanes-with-short-rounds.md).
