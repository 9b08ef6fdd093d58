# A quorum that started with clocks ahead settled open draws

## How it showed

A model testing finality restarted three of four validators two hours ahead. A one-hour draw settled at once. With corrected clocks no block followed, and the fourth node's diagnosis blamed its own clock.

## Cause

A node adopted the system clock at each start, even after a step that its previous run had [ignored](node-clock.md).

## Fix

A synced node stores its offset from the monotonic clock, with the boot ID. A restart in that boot continues from it, and treats a system clock that is ahead as a step. If the step exceeds 120 s, the node proposes, notarizes and prepares no block until the clock is corrected, a final block or [a time poll](time-polls.md) confirms it, or the operator deletes the file.

The first design let the node vote with its old time. If its virtual machine had been paused, that would have reopened [late sales](backdated-block-after-pause.md). The systemd unit's `ProcSubset=pid` hides the boot ID, and was removed.

A model testing this fix restored a backup whose `clock-offset` predated a step of 13 s. The node took old blocks for newer than its start, and current reads went from height 19 back to 7. A current tip must now follow the start by both clocks, as `refuses_state_that_precedes_the_start_by_the_system_clock` shows.

The diagnosis now names both possible causes, and the action for each. A node cannot choose between them, because a quorum that is ahead looks like a local clock that is behind.

## What cannot be fixed

**Clocks that are ahead after a reboot,** or with an empty data directory. Compare two runs. In the first, a quorum reboots at once with clocks two hours ahead. In the second, it is down for two hours, its clocks are right, and the other validators falsely claim that no time has passed. The quorum has the same inputs in both, and must resume in the second if the others are at most 30%.

Peers that kept running thus help only if they exceed 30%. From a third they already prevent the block by refusing their votes. A poll of all validators would cover only the range between, and was not built. A checkpoint proves a lower bound on the time, and no upper one, since an old checkpoint is also what a paused chain serves. Trusting the clock of a checkpoint URL would add a time server, which is the job of NTP with several sources.

**Resuming before the time has come.** A client accepts a state until 25 s after its timestamp. If the chain continued two hours ahead, a faulty node could serve superseded state as current for two hours. During the pause, the tip is at least not superseded. Letting timestamps fall does not revoke the certificates that exist, and would reopen sales. Clients also reject a state that is over an hour ahead. And a quorum whose clocks are behind after an outage sees the same future tip, so it would resume with backdated blocks.

## Cost

After a correct forward step of over 120 s on most validators, a restart no longer suffices: their operators delete `clock-offset`. `dervanta devnet` does that at each start.

## Tests

`abstains_after_a_restart_with_a_clock_ahead_until_its_correction`, `stores_its_offset_only_once_a_block_confirms_it` and `names_the_clocks_of_the_quorum_if_the_tip_is_in_the_future`. On real processes the original case left the draw open, and the chain resumed. The reboot remains as `known_issue_quorum_that_starts_with_clocks_ahead_finalizes_a_future_timestamp`.
