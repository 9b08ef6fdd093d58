# The ledger holds jumps of time, and nodes stop judging clocks

## The problem

One wrong timestamp was irreversible. It settled draws, and every later timestamp had to exceed it. So each node [filtered its system clock](node-clock.md), stored an offset across restarts, and [polled the validators](time-polls.md) about steps. That left seven known issues, and a late sale by a paused group.

They had one cause. A pause of a virtual machine and a wrong forward step give a node identical inputs, and need opposite reactions. Every rule that fixed one execution broke its twin: ignoring steps left the chain an hour behind after a pause of all machines, and following them closed draws early.

## Options

A small exhaustive model gave these worst results, in rounds. It covers nine blocks with pauses of 40 rounds, and an error of +1,000 that ends within three blocks. It has one shared clock, and no voting.

| Rule | Early close | Late sale | Halt |
| --- | --- | --- | --- |
| Timestamps only rise. | 1,000 | 0 | 1,000 |
| Each block adds a bounded increment. | 6 | 333 | 6 |
| The ledger holds jumps. | 0 | 0 | 0 |

A median of the validators' clocks was not modelled, because it cannot survive an error that most of them share.

## The choice

Nodes use the system clock, and [the ledger holds a jump](../docs/spec/time.md) for an hour of blocks. Stopping sales is reversible, so it follows the timestamp. Closing a draw and unlocking a bond are not, so they follow the confirmed time. The filter, the polls, their peer messages and the offset file are gone.

The price is that draws close late for an hour after a pause of over 30 s, and that the chain pauses while no quorum's clocks agree.

No protocol can also cover an error that outlasts the hold. Its blocks equal those after a true pause, where draws must close eventually. That is now an assumption, with the test `error_that_outlasts_the_hold_is_irreversible`.

## What changed from the first design

- **A held jump can expire the chain's own keys.** Keys age from the confirmed time. After a pause beyond the evidence period, or with a testnet's fixed genesis date, every new state would have been expired for an hour. So the first block, and the block after an expired tip, confirm their timestamps at once. Both need operators to act anyway. So does the first block of version 4; an upgraded devnet would otherwise close its draws late for an hour. A second time for keys was rejected, because a wrong step of years would then lock bonds for years. Most of these exceptions were [removed later](time-at-restarts.md).
- **Duties end at the confirmed time.** The plan was to record the timestamp, and to lower every validator's record after a fall. A client only needs bonds to stay locked for an evidence period after a state's confirmed time, and that never falls. No record is ever lowered.
- **The threshold must exceed the round.** With rounds of 60 s, a timestamp 31 s before the round's end is current by every clock. A faulty proposer could then cause falls, each of which advances the confirmed time by a whole round. The threshold is therefore at least a round plus 30 network delays.
- **Checking the lower bound at every validator slowed a restart.** In the simulator, three of seven validators that returned to a stall had prepared its old block at once. Now they refused it and waited for their own view timers, so the chain resumed after 13 s, against the test's limit of 10 s. A validator now skips a view whose notarized blocks are all too old.
- **The history checker assumed that no timestamp is in the future.** After a corrected step of 15 minutes, it reported 18 early beacons. With `--allow-clock-steps`, it compares a beacon with the lowest timestamp from its block on. As a default, that would also excuse a faulty proposer's future timestamp that validators had accepted.
- **The clients' stored height was ordered by timestamp.** A future timestamp would have frozen it. It is ordered by the confirmed time.

## Purchases across a stall

The first block after a stall used to close every due draw, before the lanes had delivered the purchases that nodes had accepted. Draws now wait for 10 s after a gap.

Waiting unconditionally fails on a slow chain, where every block is a gap. So a draw that is over a minute past its close still closes. The closing time is stored and never falls, so a draw that waits for a budget never sells again.

Producers also refused a late purchase by their own clocks, which dropped exactly the delayed ones. That check is gone. It had guaranteed nothing, since one faulty producer could ignore it. The SDKs extend a purchase's expiry by the 10 s.

## What real processes showed

Networks of four and seven processes ran under SIGSTOP and libfaketime, with a draw due every 4 s and about 40 purchases a second (dev profile, busy machine). The rule itself held. The code around it still assumed that a timestamp is true:

- **A slow entry node sold late.** The grace period leaves the entry node's clock as the only check. Nodes that booted into a stall with slow clocks accepted purchases up to 35 s after the close, and those counted. Estimating the time from the tip was tried first, but it misses the downtime. A node whose clock is behind its tip now refuses every new purchase. One that is slow by less than the stall so far cannot notice, and counts as faulty.
- **Both SDKs reused a future state after the fall.** It looked new, and put the draw's close in the past, so a TypeScript purchase got the shortest expiry and expired. Neither signs from a cached state that is unconfirmed and ahead of its clock.
- **A draw of 5 minutes lasted 15,** because its duration counted from a wrong timestamp. The command line and the explorer now refuse if a held jump explains the difference from the local clock.
- **A step of 400 days suspends the validators,** and they resume within 3 s of the correction. But the diagnosis advised `confirm-checkpoint`, which would make the step irreversible. It now names the clock first.

## Evidence

- A unit test runs the real rule over 26,244 schedules of pauses and one corrected error. None closes early or halts.
- The simulator runs each former known issue, clocks split 3:7 and 6:4, a prepared future block, backdating proposers, and 20 seeds of random steps. A purchase from 100 ms before the close counts after five of seven validators were down for 10, 20 or 40 s, and not after 70 s.
- Four real processes under libfaketime stepped by +2 h, back, by +200 s and back, without a restart. The draw stayed open, and sold a ticket afterwards. With three of four under SIGSTOP until 15 s after the close, an accepted purchase counted.
