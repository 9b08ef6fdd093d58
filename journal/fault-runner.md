# The fault runner

## Problem

A fault test that passes proves little unless the fault happened and the checks could have seen a
violation. The history checker sees only what clients see.

## Decisions

| Question | Choice | Rejected (reasoning) |
| --- | --- | --- |
| Evidence of votes, bans and starts | The nodes' logs, which span all of a node's starts | Metrics, which a SIGKILL resets; the safety log, which compacts and which the schedules delete |
| End of a resume | The verified receipt of a transaction signed after the repair | A new height, which omits forwarding, the state certificate and the client's failover |
| A pause | At most one block above the height read after the fault | No block at all: votes for one block may already have left the faulty nodes |
| The faulty 30% | Seeded, and skips a node whose loss takes a group below its threshold | Any 30%: with small groups that pauses a correct chain |
| Both sides notarized | Correct nodes on the two sides prepare different blocks in one view | The liars' own counters, which show only what they sent |

## Bug found

**Snapshot sync never finished while one sampled peer was unreachable.** Counterexample: `old-data`, 10
nodes, 1 s rounds, a snapshot every 2 heights, the archive nodes unreachable. Each survey waited its full 3 s
for them. By then the peers had deleted the offered snapshot, so the node discarded the download and repeated
this every 4 s. A survey now ends after 750 ms once half of its sample has answered. A snapshot must still
outlive its download, so the snapshot interval has to grow with the state. With the change, the
same schedule passes; before it, the node was still behind after 120 s.

## Wrong guesses

These were found by the schedule's own evidence, or by its absence.

- **`partition-liars` with unequal sides.** At 10 nodes the sides had 4 and 3 correct nodes. The larger
  side and the 3 liars were a quorum, so it finalized about 75 blocks in 120 s while the other stayed at
  height 4, and the two never shared a view. The odd node is now down during the partition.
- **Short retention does not force a snapshot.** `old-data` and `empty-data` first passed after 8 blocks
  with `--retained-blocks 2`, before snapshot sync existed. Logs are pruned in segments of 32 heights, and
  archive nodes serve every block. The schedules now wait for pruning, hide the archive nodes, and require
  the log line of an installed snapshot.
- **A logged vote is not a sent vote.** A mass restart showed one node with two prepare votes in a view. The line
  preceded the record's sync, which runs on another thread, so a kill between them discards a vote that never
  left. The node now logs after the sync, and still logs a vote that has none.
- **Four nodes do not suit every schedule.** A producer sends to three roots, so nobody needs a relay, and
  `delay-batches` never acted. In `liars:false-sync` the liar was the only source left. Those default to 10 nodes.

## Results

10 nodes, `--wan`, 5 s rounds, 100 tx/s, one run each, on a shared 32-core machine. No run
had a violation or a transaction without an outcome.

| Schedule | p50 | p99 | Resume |
| --- | --- | --- | --- |
| `healthy` | 3.44 s | 5.93 s | |
| `kill-minority` | 3.29 s | 5.76 s | |
| `rolling-kill` | 3.39 s | 5.85 s | |
| `kill-quorum` | 18.31 s | 43.88 s | 20.31 s |
| `pause` | 5.42 s | 29.41 s | 2.39 s |
| `missing-safety-log` | 3.53 s | 15.00 s | |
| `lost-logs-recovery` | 31.48 s | 69.43 s | 20.63 s |
| `restart-all` | 7.42 s | 18.57 s | 17.48 s, 17.47 s |
| `partition-50` | 9.45 s | 27.98 s | 2.37 s |
| `partition-70` | 3.44 s | 16.05 s | 5.15 s |
| `group-at-threshold` | 5.22 s | 28.27 s | 3.93 s |
| `liars` (14 nodes) | 5.71 s | 20.54 s | |

Reasoning: a resume that needs restarted nodes includes the stall timeout of 15 s. The p99 of `partition-70`
and `missing-safety-log` comes from transactions sent to a cut-off node, which holds them until the SDK
fails over after 11 s.
