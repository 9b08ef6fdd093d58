# Durability as an input of consensus

## Problem

The consensus thread called `fdatasync` twice in each height, for the beacon and for the state certificate. It also blocked on each sync of the safety log. Meanwhile it verified and relayed nothing, so one node's slow disk delayed other nodes. The beacon's sync came just before the state certificate's shares, which are on the path to a receipt.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Let the log's thread send the held messages | It would need the transport and the rule for suspended nodes, and the simulator could not check the order. |
| Hold only the node's own votes and proposals | Unsafe. The replica counts its own vote at once, so a commit certificate can hold a vote that a crash undoes. A share of the next beacon would then have left before finality. |
| Hold every action | Safe, but relays and speculative execution would still wait for the disk. |
| Write beacons and certificates on the executor's thread | It keeps the order for free, but a receipt would wait while that thread frees the parent state or decodes the next epoch's keys. |
| Hold everything except a list of independent actions, and publish on a thread of its own | Chosen. A new kind of message waits by default. |

Each request for a sync has a sequence number, and the input `Persisted` releases the actions behind it. The list has others' proposals, notarizations, requests for bodies, the state's shares and certificate, and local work.

A final block also waits for the pending publications, because only the tip accepts its certificate. That bounds the publisher's queue. At most 4,096 messages are held, and a node that signs nothing requests a sync after 1,024 records.

## Measurements

A devnet of 4 nodes with 400 ms rounds and no transactions ran on 4 cores of a busy machine, in the dev profile, under `strace -f --seccomp-bpf -e trace=fsync,fdatasync`. The builds were `129e8029` and the change that became `172806a4`, so they also differ in unrelated commits.

| Syncs in 100 heights, by thread | Before | After |
| --- | --- | --- |
| Consensus | 800 | 0 |
| `publisher` | | 800 |
| `safety-log` | 1,324 | 1,324 |
| `executor` | 484 | 484 |

Then strace delayed each `fdatasync` by 30 ms. These are one node's mean times from a block's timestamp, in three alternating runs of 30 heights:

| Stage | Before (ms) | After (ms) |
| --- | --- | --- |
| Commit certificate | 132, 139, 147 | 144, 139, 139 |
| State certificate, before its own write | 199, 210, 221 | 184, 179, 179 |

The state certificate gains one sync. The commit gains nothing, since each vote still waits for its own record.

In the simulator, `node_with_a_stalled_disk_relays_and_follows_the_votes_but_sends_none` and `state_certificate_is_relayed_at_once_but_served_only_after_its_write` show both rules with a disk that completes no write.

## A copy for each view

The test of a long pause then found 786 heap bytes for each view, against its limit of 512. After each view's certificate, the driver copied all safety records in case the writer wanted to compact, which is quadratic in the length of a pause. The real node had always done so, but the simulator's own host had not. The writer now reports whether its log is oversized, and the driver otherwise offers a copy once in a height.
