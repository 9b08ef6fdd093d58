# The DKG participant

## Problem

A validator must deal, report and complain on time, through restarts and disk loss, without ever committing an offence, and without delaying a vote. Options below are compared by reasoning unless a number is given.

## State

| Option | Result |
| --- | --- |
| React to the events of each block, and log what was sent | A snapshot skips events, and a lost log forgets them. Each case needs its own recovery. |
| Derive what is due from the state | Chosen. Deterministic dealings make a repeat harmless. |

Signing anew at each height would leave up to 60 copies of a 32 KB dealing in the forwarder. The participant returns the same transaction while it is useful, and the node withdraws it afterwards.

## When to sign with an unchecked share

A dealer can give bad shares to an absent member and still qualify.

| Option | Result |
| --- | --- |
| Always sign at once | Collectors ban a correct member for ten minutes. |
| Sign at once, and never ban a member that did not report | A liar skips its report and then forces the slow search for invalid shares without penalty. |
| Sign at once after a final report; otherwise after checking | Chosen. A ban is always deserved. A member that missed the report waits for a download. |

The last option needs the check to run on a stalled chain, where no node counts as synced. The thread therefore also resumes after half a round without a block. The group of the tip keeps its files although it may be retired, because it signs the next beacon.

## Files

One fsynced file for each dealing would cost a member 128 atomic writes for each DKG, on the disk of its safety log. Files that are named by their hash need no fsync. They are written when a dealing is checked and not at qualification, when dealings leave the state: otherwise a restart of all members at that height would lose them.

## The budget

Reserving 1/8 of the budget for reports leaves 8 dealings for each block instead of 9, which is 16 blocks for a DKG that is planned at 16.4. Limiting each stream update to half of the budget, and serving the kind with the fewest bytes first, reserves nothing. In the unit test, 400 reports that arrive after a backlog of 128 dealings all enter the block, beside 8 dealings.

## Defects found by reading

None of these was seen in a run.

- A validly signed entry above the batch size stayed at the head of the builder's queue, and blocked every later transaction of that block. Counterexample: a dealing padded to 200 KB. It never executes, so it is never slashed. The builder now drops it.
- Heartbeats are free and go first, so one validator could fill each block by varying the nonce. A block now takes two of each kind from a validator.
- A builder whose block was full of account transactions refused every forwarded message, so overload would have starved a DKG. Validator transactions now pass.
- `drop-transactions` in the Byzantine node discarded every submitted entry, which would have included its own dealings.

## Measurements

40 processes, release build, 1 s rounds, 100 transactions a second for 100 s, on a shared 32-core guest with a load average near 30. One run each, so the latencies are only indicative. The flags were `--group-count 2 --group-lifetime 60 --dkg-phase-length 6 --activation-delay 4`. Every transaction got a receipt, with no violation.

| 12 of 40 nodes | On-chain groups that signed | p99, ms | Key-setup bytes for each block, mean and max | Median CPU for each DKG, s |
| --- | --- | --- | --- | --- |
| Correct | 3 | 1,213 | 4,271 and 141,040 | 0.11 |
| Crashed | 3 | 1,413 | 4,007 and 98,728 | 0.11 |
| Bad shares and false complaints | 4 | 1,301 | 4,449 and 143,696 | 0.07 |
| Invalid points and censoring | 4 | 1,215 | 4,806 and 143,696 | 0.08 |
| Silent in both phases, invalid signature shares | 3 | 2,713 | 2,989 and 98,728 | 0.08 |
| Dropping relays | 2 | 2,102 | 4,493 and 141,040 | 0.11 |

In both runs with provable faults, exactly the 12 liars were slashed, in one block. That exceeds the departure limit, so their DKG was discarded, and its replacements had 28 members. No correct node was banned in the runs with liars. `dkg-censor` was enabled in all four of those runs and acted in one: 40 dealings fit into one block, so it needs a faulty proposer at one of a few heights.

Two temporary edits checked the simulation. Without complaints, 5 of its 6 tests fail. Without late complaints, 1 fails.
