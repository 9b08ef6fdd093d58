# Accepted purchases expire after a restart of all validators

Open. Found by a model that ran every fault schedule with its default options.

## Symptom

`dervanta faults --schedule resubmit --seed 3855957196` failed twice in two runs: 2 of 18,762 transactions, and then 1 of 18,778, expired although no node had
rejected them. The history checker found no violation. The schedules have failed on that since [they were made stricter](loosened-tests.md). At the 20 transactions a second
that CI offers, the backlog fits one block.

## Cause

A restarted producer never resumes its term, so no lane publishes until new terms start. Meanwhile a block takes only the proposer's own 128 KiB, or about 1,500
transactions. That equals the offered load, so the 3,000 that had arrived during the outage stayed queued for four blocks.

The one transaction that was traced had the expiry 12, as a purchase has shortly before a close. Four nodes accepted it at height 8, and reported it as pending until block 12 was final.
It paid no fee.

## Wrong guess

The changes to the client's retry permits were suspected first. Release `d33159a` has the same backlog with this seed: 3,576 open transactions at height 12, against 3,564.
None expired in its one run.

## Rejected fixes

- **Excuse the expiry of any purchase that misses its close.** That check is weaker: it would also excuse a censored purchase.
- **Let the proposer prefer early expiries.** Anyone can choose an early expiry, and a purchase that has missed the close would then pay a fee for its failure.

A larger proposer batch, or earlier terms after a mass restart, would fix it. Both change the protocol, and neither was attempted.
