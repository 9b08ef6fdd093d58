# Measuring who votes

## Problem

In a stress test, 6 of 20 validators sent no vote or share, and only heartbeats. After four ejection timeouts all six were active, and had proposed 22 of 84 blocks with their fees. One more crash halted the chain. Nothing had shown that the margin was gone.

Commit certificates cannot tell a free rider from a distant validator, since they hold the fastest two thirds. So a later beacon selects one height in each 15 s, and all its votes go on the chain. [The specification](../docs/spec/participation.md) has the rules.

## Decisions

| Question | First design | Why it failed | Result |
| --- | --- | --- | --- |
| Who adds the certificate? | The next proposers, in their own batch | The group must fetch that batch first. One height in 30 is above 1%, so it would set the p99. 600 aggregators would also have to dial a proposer within one round. | Five certifiers that the selecting beacon samples, through the lanes. They get the part that grows with the added signers. |
| Which sum of a row counts? | The largest, or the one with the most new signers | 30 liars in a row withhold their votes from correct aggregators, and offer overlapping sums that each add more than the victim's one vote. Each uses up a certificate. | A certificate holds a signature up to 15 times, so it takes every useful sum with one pairing. |
| When are late votes verified? | On arrival | It adds a pairing at every height, of which 29 in 30 are never sampled. | After the selection |
| How long does a validator use backups? | While the last sample lacks it | A hit ends the backups, and the next samples miss it again. It is in about half of them, which is the threshold for pay. | For an epoch's length, as long as the aggregators serve |
| What does an epoch without samples pay? | Everybody | Free riders would gain from suppressing samples, and from epochs shorter than 15 s. | The pool carries over. |
| Does an aggregator's own vote count? | Yes | It can sign that vote after the selection, without an accomplice. | It is no reason to take the sum. |

These six were found by reasoning before they were built; none was measured. Tests cover the last five results.

## The late commit vote

The model check lets any commit certificate arrive at any time, and reports a commit and a skip of one correct validator in one view. With 4 validators and 3 views, the production rule has no fork, deadlock or slashing in 4,503,973 states.

| Unsafe variant | States until the slashing |
| --- | --- |
| Ignores its own skip | 3,132 |
| Votes before the fence, with an old log | 3,132 |
| Sends the vote before it logs it | 3,497 |
| Votes in any view, after the log has dropped the skip | 52,574 |

The simulator required a logged prepare certificate for every commit vote. For a late vote it now requires the logged commit certificate.

## Cost at 10,000 validators

These are counts, with an assumed 1.5 ms for a pairing check and 1 µs for a key addition. No run of that size exists.

| Who | In each 15 s, when healthy | Cores |
| --- | --- | --- |
| Every validator | 1.4 to 2.7 kB of block, one pairing and 10,000 key additions, during speculative execution | 0.001 |
| 600 aggregators | One pairing, 100 decompressions, one dial and a message of 100 bytes | 0.0005 |
| One certifier | 600 messages, and 100 to 200 pairings at one row in 4 ms | 0.02 |

No height waits for any of it. A faulty certifier can cost every node one pairing and 40,000 additions in a sample.

## How soon dead validators lose their roles

The second sample after the last vote must reach a quorum. That is 35 to 95 heights with 500 ms rounds, plus about 4 for the certificate: 20 to 50 s at the nominal rate, and more while dead ranks slow the heights.

## The schedule `free-riders`

The set-up was 10 nodes of the dev profile on four busy cores, with `--wan`, 2 s rounds, 300 tx/s and epochs of two samples. Three liars hid node 2, whose region is the farthest. In one epoch node 2 earned the full pay of 773 coins, as did six others, and three certifiers earned 798 to 1,028. As free riders the three then earned 0, and the margin fell from 3 to 0.

The schedule failed as it should on two earlier builds. While producers ignored the live set, a free rider got a term. While ranks did, one proposed a block.

It passed once both used the live set. That run had one height in view 1 and a p99 of 26 s, against 4.4 to 7.5 s in the three failing runs. Other tests ran on the machine, and the cause is not isolated.

The latency gain of live roles has not been measured.
