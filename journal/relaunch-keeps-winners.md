# A relaunch paid other winners than nodes had served

A model found it by reading, and another showed it with seven processes. Three were killed after the block that closed a draw. `draw verify` on the paused chain gave the two buyers 2,791 and 1,304 coins. The relaunched chain paid 3,179 and 916, and `draw verify` accepted that too.

**Cause.** Nodes serve winners as soon as the next beacon exists, but kept that beacon only in memory. The ceremony copied the draw as closed, so the new chain's first beacon decided it.

| Option | Verdict |
| --- | --- |
| Serve winners only once their block is final | Validators need the beacon to build that block, so they know the winners first. A third of them could stop the chain and obtain a second draw, now unseen by players. It would also withdraw the documented early winners, and released clients would need only the beacon to keep showing them. |
| Pay the winners in the new genesis | The first fix. It changed no format, but no block settled the draw, so it had no record and [again no proof](draw-closed-at-a-relaunch.md). A model that reran that bug's script found the regression. |
| Settle in block 1, with the old beacon in the genesis header | Released clients could not connect to the chain at all. Hiding the beacon in a hash of the state instead would make them call the true winners forged. |
| Settle in block 1, with the old beacon as a rule in the draw's record | Chosen. Every proof of the record already covers its rules, and no other record changes. |

**Fix.** A node fsyncs each beacon to `next-beacons` before it serves it, and serves it again after a restart. The plan holds the beacon, which every operator verifies with the old group's key. An operator whose directory has it refuses a plan without it. A coordinator whose directory lacks it, as those of earlier releases do, must pass the signature or `none`. The field is omitted when absent, so the plans of the previous release keep their hash.

The ceremony appends the beacon to each closed draw, and a second relaunch before block 1 keeps the first one. A transaction with that rule does not decode, as in the previous release.

With seven processes, the relaunched chain paid the served winner. The command line and the TypeScript SDK verified and exported the draw, and accepted each other's files. The explorer verified it in a browser.

**Draws that finished earlier.** A new archive answered 503 "use another one" for them, because it could not tell them from a damaged index. It now reads from the genesis ledger which IDs were dropped, and answers 410 with the cause.

**Cost.** The consensus thread performs one more fdatasync in each round, whose latency was not measured. Released clients cannot decode such a draw's record, or a page that lists it. An archive of a relaunched chain loads the genesis ledger once more at each start.

Nobody can prove that a lost group never signed. So if everybody who knows the beacon withholds it, the draw gets the new chain's beacon, as one without any beacon must. Anybody who was served the beacon can show that the public plan omits it.

**Tests.** `new_chain_pays_the_winners_that_the_previous_chain_served`, `relaunch_pays_the_winners_of_a_published_beacon`, `creator_cannot_set_the_deciding_beacon`, `exports_and_anchors_a_draw_that_a_previous_chain_decided`, and three variants of the shared vectors. `new_chain_keeps_every_balance_item_ticket_and_bond` checks the archive's answer.

The new file shifted the random faults of `keeps_every_intact_record_and_restores_the_others_under_seeded_faults`, which samples among all files. One seed now removed a log's last segment and made the one before it unreadable, which stops the start [by design](archive-gaps.md). The test had meant to avoid that case. It now expects that error, makes the segment readable again, and continues.
