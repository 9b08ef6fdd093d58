# A relaunch paid other winners than nodes had served

A model found it by reading, and another showed it with seven processes. Three were killed after the block that closed a draw. `draw verify` on the paused chain gave the two buyers 2,791 and 1,304 coins. The relaunched chain paid 3,179 and 916, and `draw verify` accepted that too.

**Cause.** Nodes serve winners as soon as the next beacon exists, but kept that beacon only in memory. The ceremony copied the draw as closed, so the new chain's first beacon decided it.

| Option | Verdict |
| --- | --- |
| Serve winners only once their block is final | Validators need the beacon to build that block, so they know the winners first. A third of them could stop the chain and obtain a second draw, now unseen by players. It would also withdraw the documented early winners, and released clients would need only the beacon to keep showing them. |
| Let the new chain's first block settle with the old beacon | It would give a proof file. But the genesis header or the draw's record must then commit to that beacon, and released clients could decode neither. The ledger, the proof format, both SDKs, the explorer, the replay and the audit would all change. It was not attempted, for lack of time to test it. |
| Pay the winners in the new genesis | Chosen. No block rule, wire format or client changes. |

**Fix.** A node fsyncs each beacon to `next-beacons` before it serves it, and serves it again after a restart. The plan holds the beacon, which every operator verifies with the old group's key. An operator whose directory has it refuses a plan without it. A coordinator whose directory lacks it, as those of earlier releases do, must pass the signature or `none`. The field is omitted when absent, so the plans of the previous release keep their hash.

After the fix, the same run paid the served winners, also with an old chain of the previous release and `--previous-beacon`.

**Cost.** The consensus thread performs one more fdatasync in each round, whose latency was not measured. The new chain has no record of the draw, and its statements include the prizes in the opening balance.

**Open.** No block settles such a draw, so it has no proof file, which `known_issue_draw_that_a_relaunch_pays_has_no_proof_file` records. `draw verify --allow-stale` verifies it at an old node until that chain's checkpoints expire, but not from a directory that the previous release left. The second option would close this.

Nobody can prove that a lost group never signed. So if everybody who knows the beacon withholds it, the draw gets the new chain's beacon, as one without any beacon must. Anybody who was served the beacon can show that the public plan omits it.

**Tests.** `new_chain_pays_the_winners_that_the_previous_chain_served` and `relaunch_pays_the_winners_of_a_published_beacon`.

The new file shifted the random faults of `keeps_every_intact_record_and_restores_the_others_under_seeded_faults`, which samples among all files. One seed now removed a log's last segment and made the one before it unreadable, which stops the start [by design](archive-gaps.md). The test had meant to avoid that case. It now expects that error, makes the segment readable again, and continues.
