# Accepted purchases expired after a restart of all validators

Found by a model that ran every fault schedule with its default options. Fixed in protocol version 3.

## Symptom

`dervanta faults --schedule resubmit --seed 3855957196` failed in three of three runs: one or two of about 18,800 transactions expired although no node had
rejected them. The history checker found no violation. The schedules have failed on that since [they were made stricter](loosened-tests.md). At the 20 transactions a second
that CI offers, the backlog fits one block.

## Cause

A restarted producer never resumes its term, so no lane published until new terms started. Meanwhile a block took only the proposer's own 128 KiB, or about 1,500
transactions. That equals the offered load, so the 3,000 that had arrived during the outage stayed queued for four blocks. Admission answers 429 only when lanes are full, so it refused nothing.

## Fix

- The block with a producer's restart fence [renews its term](../docs/spec/lanes.md#terms). No earlier run can have signed a batch with the new term ID. The next block has the lanes' capacity, and their admission limit applies. A term that the block names is not renewed, so a faulty producer cannot use heartbeats to make nodes drop the batches of a block that they still fetch.
- Producers' heartbeats go first, because the fences of 10,000 validators exceed one proposer's batch.
- Entries that went only to proposers are routed as new ones once a lane is live. In a simulation, 45,000 then reach the lanes in 2.2 s instead of 3.9 s.

## Evidence

The schedule passed with that seed: nothing expired, and the p99 fell from 35.6 to 23.2 s (one run each). Seeds 1 to 3 passed too, and so did `restart-all`.
Six devnets of the dev profile at once, at a load average of 140 on 32 cores, all failed with expiries, mostly after `not_synced`. In the one that was analysed, submissions took 2 s before any fault, and most timed out after the restart.

The tests are `second_block_after_a_mass_restart_names_every_lane_from_version_3`, `block_after_the_restart_fences_includes_the_whole_backlog` and
`full_proposer_batch_includes_the_restart_fence_of_a_producer`. The second replaces a test that expected the whole backlog in the first block.

## Cost and limits

A chain of version 2 keeps the four small blocks until it upgrades, as `known_issue_version_2_has_no_lane_after_a_mass_restart` shows. The block with the fences still takes only 128 KiB, so a transaction that expires at that very height can miss it, as it can miss the next block of a healthy chain. The Rust SDK gives a purchase at least three heights.

A running producer's rare heartbeat can also renew its term, and the entries of its batches that are not final are then sent again.

## Wrong guess

The changes to the client's retry permits were suspected first. Release `d33159a` has the same backlog with this seed: 3,576 open transactions at height 12, against 3,564.
None expired in its one run.

## Rejected fixes

- **Excuse the expiry of any purchase that misses its close.** That check is weaker: it would also excuse a censored purchase.
- **Let the proposer prefer early expiries.** Anyone can choose an early expiry, and a purchase that has missed the close would then pay a fee for its failure.
- **Give the proposer several batches.** A node serves those at 512 KiB/s, and only after the proposal, so a large network could miss the view's timeout.
- **Sample new producers when a block names no lane.** A proposer knows the beacon, and could choose between two sets of producers.
