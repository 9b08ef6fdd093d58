# Slow nodes started the defences against silent producers

## Problem

Models that ran 10,000 validators, and 32 on slow uplinks, found standby terms without any fault, and up to 1.8 entries in blocks for each receipt. With chosen victims on busy hosts, the simulated p99 was 48 to 96 s.

| Cause | Change |
| --- | --- |
| One lane that seemed silent to one node opened standby terms, although seven lanes sufficed. | Over half of the lanes must fail. Final blocks or a probe of the mesh must confirm that. |
| Any standby batch renewed every node's request. | Other validators' terms are no evidence, and the evidence ends once the lanes are stable. |
| A batch stopped retries only once it was verified, so slow verification caused copies to verify. | It covers its entries from its arrival, until a verification fails. |
| One timeout made a node avoid a lane, so a player's five nodes chose different ones. | A retry must first overtake that lane. |
| Nodes of different regions sent their copies to different lanes. | Duplicates, which all nodes see, end that preference for 30 s. |
| Wide retries were limited for each node, and not for the set. | They stop while the lanes spend a 256th of their rate on duplicates. |
| A validator that caught up opened a term several heights late, and other lagging nodes used it. | No node uses a ticket that is later than the second block after its height. |

## Results

`tests/data_path/slow_observers.rs` starves 4 of 40 simulated nodes, with rounds of 500 ms. Each cell has the standby terms and the entries for each receipt. The runs before the fix lacked the check that refuses an entry that is already final, which real nodes have, so they overstate the copies by about 3 points.

| Shortage | Before | After |
| --- | --- | --- |
| The process runs every 3.1 s | 7; 1.15 | 0; 1.00 |
| A downlink of 300 kbit/s | 13; 1.15 | 0; 1.01 |
| An uplink of 50 kbit/s | 0; 1.05 | 0; 1.00 |

With paused producers and nodes that are 70% busy, the simulated p99 to the seal is 2.8 s with 500 ms rounds, and 5.6 s with 5 s rounds. The last standby term opens within 3 s of the attack's end.

## What failed

- **Ending the regional preference only while blocks are slow,** as an earlier prototype did. With timely blocks and starved nodes, blocks still held 1.10 entries for each receipt.
- **Counting every timeout toward the three failed attempts.** Entries that had waited through an overload opened standby terms after it.
- **Retrying at another lane while the first is full.** The entry was usually still queued there. That cost 3% of the goodput in `keeps_goodput_when_the_uplinks_are_the_bottleneck`, which failed.
- **Coverage by every unverified batch.** Reading the landed change showed that one invalid batch after another would keep an entry out of the lanes. Only the first now counts.
- **An unreleased test with muted producers** required at most 1.10 copies. This fix lowers its figure from 2.34 to 1.28, and the test is not kept. Most of the remainder is what the muted producers published before any node could know of their silence.

## Cost

A faulty producer can delay an entry with an invalid batch until that is verified, or for `2 D`. Faulty producers in four trees can make all retries narrow, by copying entries. With up to four silent lanes, the others carry the whole load.
