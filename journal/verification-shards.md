# Verification shards

## Problem

In version 5 every validator verifies every account signature. That is [8.4 of the 18.9 µs](where-the-time-goes-at-version-5.md) that a transaction costs with AVX-512 IFMA, and several times as much without it. [shards.md](../docs/spec/shards.md) has the rules that were built.

## Question for 960 validators

The prototype skipped whole batches, and had no certificate rule. How much of its gain remains when every node still decodes every entry and row sums have eight signatures? And what is the goodput while liars keep every proposer cautious? One machine has too few cores for that load on eight shards.

## Measurements

24 hosts of 8 virtual cores (EPYC family 25 with IFMA) ran 40 validators each, in eight regions with 0.1% loss, an MTU of 1,500 and cubic. Rounds took 500 ms, and `min_shard_size` was 120, which gives eight shards. The state had 2 million accounts and 5 million items. `9a6365ba` and `801f7291` alternated on the same hosts, with a new chain for each run. The phases lasted 10 to 20 s. No run had a violation or an unexpected exit.

| Three runs each | `9a6365ba` | Eight shards |
| --- | --- | --- |
| p99 at 300 tx/s, s | 1.63, 1.75, 1.68 | 1.56, 1.56, 1.89 |
| p50 at 3,000 | 1.62, 1.82, 1.55 | 1.38, 1.48, 1.41 |
| p99 at 3,000 | 2.65, 3.02, 3.23 | 1.94, 2.40, 2.01 |
| p99 at 6,000 | 5.67, 9.91, 4.21 | 2.27, 3.52, 2.73 |
| p99 at 9,000 | Infinite in each | 4.36, 4.63, 4.97 |
| Highest goodput, tx/s | 6,663, 5,668, 7,049 | 9,306, 8,596, 8,270 |
| CPU time of a transaction, µs | 20.6, 22.8, 20.7 | 12.6, 14.7, 13.9 |
| CPU time of a height, ms | 33.8, 32.0, 31.7 | 34.4, 31.2, 33.1 |
| The verification thread in a height at 3,000, ms | 21.7, 23.8, 20.7 | 7.5, 7.6, 7.2 |
| Transactions with a 429 at 3,000, of 60,000 | 1,733, 2,666, 1,265 | 0, 10, 309 |

**A transaction costs a third less, and the highest goodput is 29% higher in the median. The eight signatures of a row sum add no measurable cost to a height.** The targets of 1.75 s at 3,000 tx/s and 3 s at 10,000 are still missed. At 9,000 the hosts' cores are the obstacle: a height lasts 1.1 to 1.4 s.

The verification thread still needs about 3.5 µs for a transaction, against the prototype's 0.8. An eighth of the signatures explains about 1.1. The rest was not profiled. Not reading the keys of other shards' entries (`7b6bb282`) gained nothing in one further run: 7.3 ms. Every node still decodes every entry, and a slice may be too small for an efficient batch verification.

In one further run, 30% had `invalid-lane-batch,skip-verification`, and the logs held 6,675 `fraud_proven` events:

| Load | p50 / p99, s | Goodput |
| --- | --- | --- |
| 3,000 | 1.71 / 3.93 | All |
| 6,000 | 3.25 / 4.96 | All, after a drain |
| 9,000 | 7.27 / 20.9 | 7,565 |

So forgers cost about a tenth of the highest goodput, and leave it above that of the healthy release. They double the p99. Both bans of that run hit liars.

Among 400 simulated validators in eight shards, all of 100 heights ended in view 0 with each of these liars. A height took 891 ms without liars, 964 ms with those forgers, 982 ms if they also gave their batches only to the proposer, and 915 ms with `omit-shard`.

The simulator's test of forgeries fails with a forged final block under each of the mutations `no-shard-condition` and `no-record-of-slices`.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| What proves a batch's verification | The data path's verdict alone; a record of slices for each batch | The record. A shuffle, a restart or view 2 changes what a voter needs, and the replica then verifies only the missing slices. |
| A certified block with a fraud proof | Verify it again; waive the verification | Waive it. A proof holds in one state and on one branch, so it must not stop a block that a quorum has prepared. |
| A row sum | Eight sums; eight sums and their total | Both. A collector tries the totals first, so a healthy height costs one pairing, as before. |
| Finding a bad sum | Bisect by shard, or by sender | By sender, since only a sender can be banned. |
| When to verify | When idle; always within `D / 2` | Within `D / 2`. A proof must exist before a proposer names the batch. |
| What a cautious proposer names | Batches old enough for a proof to have arrived; batches that it has verified completely | Those that it has verified, and old ones only if it falls behind. |

## Failures and wrong guesses

- **Age alone does not protect a cautious proposer.** A producer gave a forged batch to that proposer only. No node of the forgery's shard had it, so no proof came back within 1 s, and the proposer named it.
- **The model's search for a forgery grew to 8.8 million states,** until it stopped at the first counterexample.
- **The first diagnosis of a blocked shard passed its unit test and failed on a devnet.** It asked for the current view only, and the votes that show the cause are those of views 0 and 1.
- **A review found six gaps in liveness, and none in safety:**
  1. The upgrade turned off the weight check of the running terms.
  2. Rechecks of held proofs starved new ones.
  3. A proof on one branch split the votes on the other.
  4. A change to one shard dropped the proofs.
  5. A proof for an unknown term was lost.
  6. A false row total slowed the commit votes too.
- **The fix of the fourth made a halt possible.** Proofs then held with one shard, but the waiver did not. With a forged branch at 30% of the validators, a prepared block on the clean branch would never have got a quorum again. A second review found it by reading.
- **A test of stalled disks depended on a race.** It expected one share collector to relay a notarization. With the roles of version 6, the prepare certificate reached that collector before it had combined the shares. The test now stalls each eligible collector in turn, with the same seed, and requires a relay from at least one.

## Open

- An aggregator that sends a false total beside valid sums is not banned. It costs the collectors one search of the prepare votes.
- The producer of a forgery keeps its bond.
- Nothing here has run at 10,000 validators, and no real processes have changed their number of shards under load, other than at the upgrade.
