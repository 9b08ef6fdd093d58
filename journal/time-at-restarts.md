# Launches, upgrades and expired tips hold their jumps too

## Problem

Three blocks [confirmed their timestamps](confirmed-time.md) at once: height 1, the first of version 4, and the one after an expired tip. The argument was that operators act at each of them. But an operator who starts a node does not check its clock, and a mass start of fresh machines is the likeliest time for a shared error. With clocks two hours ahead at such a block, every draw that was due within two hours closed at once. The correction then halted the chain for two hours. A relaunch's genesis has open draws, so height 1 was no safer.

## Decision

| Block | Rule | Cost |
| --- | --- | --- |
| Height 1, and the first of version 4 | The ordinary one | Draws close late for an hour, as after any pause. |
| After an expired tip | Hold half the maximum age of keys, 3.4 days by default | The same. For that hour, new keys and checkpoints have half their life. |

Holding the whole jump after an expired tip would expire every new state from its start. Holding nearly the whole age would let the next short pause expire the tip again. Half covers a wrong time zone and a wrong day, and leaves as much for a further pause.

## What stays an assumption

Protocol version 5 [removes the first two cases](pauses-in-a-row.md). It also removes the third for a relaunch, the only genesis with draws or expiring records: `error_at_the_launch_of_an_expired_relaunch_is_reversible`. Any other chain has nothing that could end early, so the error halts it only until that time, or until a new launch.

- **A larger error at the confirmation of an expired tip.** Clients must accept the resumed chain, so its keys must date from within the evidence period of the validators' clocks. Dating keys by a second, reversible time would need bonds to stay locked until that time, so a wrong step of years would lock them for years.
- **A step of over seven days on a devnet or testnet.** To its nodes that equals a laptop's sleep of a week, after which it must resume without an operator. It therefore confirms its own tip, and the previous case applies. On a public chain the same step only suspends the validators until its correction.
- **An error at the launch of a genesis that is over seven days old.** This one is a choice. A testnet's genesis has a fixed date, so that every machine derives the same one, and a held jump would keep all timed draws of a short run open. Operators avoid the case by launching within the evidence period of their ceremony.

The tests are `error_at_a_launch_or_an_upgrade_is_reversible`, `error_after_an_expired_tip_is_reversible_up_to_half_the_age_of_keys` and `confirms_the_first_block_of_an_expired_genesis`.
