# A flood of invalid row sums

## Problem

A collector that has waited for one network delay takes a row sum from any validator, because volunteer aggregators have no tickets. It checked the largest claim of each row first, on the consensus thread. Liars claim whole rows, so all 3,000 came before any correct sender, at about 1 ms each. In a test with 1,600 validators, 480 liars cost 492 pairings. Forged certificates had the same effect.

## Options

| Option | Result |
| --- | --- |
| Tickets for volunteers | A forged ticket costs a pairing too. |
| Prefer sums that several senders report | Liars can agree on one. |
| Only move the checks to another thread | The certificate still waits for all of them. |
| An order that no sender chooses, in bounded jobs (chosen) | See below. |

The replica verifies only the total of the primaries' sums, until that has failed once at the height. Jobs check the rest: primaries, backups, other validators, and last those that were banned before. Only a primary gains priority from a larger claim; the others of a class have a secret random order. The emptiest rows come first, so a row with a valid sum stops costing checks while others have none. Votes that the collector's own state explains precede invented ones. A job starts no further pass after 32 sums, so a correct sum that arrives after the flood waits for one job.

Peers that are not neighbours share a budget of 32 invalid artifacts in each network delay.

## Result

These are the bounds that tests assert, with 480 liars among 1,600 validators.

| Case | Pairings |
| --- | --- |
| The original flood, on the consensus thread | At most 1 |
| Until a certificate, with correct primaries | At most 160 |
| Until a certificate, with only volunteers correct | At most 400 |
| 480 forged certificates | 33 |

## What remains

If every correct primary and backup of every row is silent, the 720 faulty ones of a set of 10,000 still come first, which takes about 0.7 s (computed). An attacker with 100 victims can arrange that in about six rows. Liars can exhaust the budget of artifacts for 47 s of each ban period (computed), during which a node ignores the repairs of distant validators. No flood was run on real processes.
