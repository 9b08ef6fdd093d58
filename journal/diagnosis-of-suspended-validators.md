# The diagnosis counted suspended validators, and reported a missing proposal

A model testing the core found both on real processes.

## Suspended validators

After a pause above the evidence period, all 7 validators ran and awaited a confirmation. One reported `participation` `voting` and one missing vote, although 5 operators had to confirm. After three had confirmed, it listed exactly those three as absent. The manual then pointed to `recover`.

The driver drops the consensus messages of a node that may not follow the chain, but the diagnosis read only the replica, which does not know that. Suspended collectors answered with the bitmaps from before the suspension.

The host now passes `is_suspended` to the monitor. A suspended validator reports `checkpoint_required`, advises `confirm-checkpoint`, and sets a flag in its reports. A tally counts it as absent from votes and shares. Its bitmaps, and whether it has the beacon, count only if no other node has answered.

## The missing proposal

With 4 of 10 validators down, the other 6 restarted and reported `proposal`, with the advice to check the clocks. Each had already proposed in that view, and only skip votes could end it. `Proposal` has no signers, so `find_waiting_step` never reached the later steps. It now returns `skip` if the overdue skip votes lack a quorum.

## Cost

No voting rule changes. The new `participation` value broke released clients, and a suspended node that was behind the confirmed ones showed a false count or none; see [the follow-up](diagnosis-at-a-suspended-node.md). The `chain_paused` log event starts no query, so it can still name `proposal`.

## Tests

These fail without the fixes: `suspended_signers_are_absent_from_votes_and_shares`, `suspended_majority_does_not_override_the_reports_of_confirmed_validators` and `node_without_a_proposal_waits_for_skip_votes_if_they_lack_a_quorum`. `validator_with_an_expired_tip_accepts_blocks_only_with_a_checkpoint_url` checks the value on real processes. Both original cases now give the right step and counts.

## Beside released validators

A model testing the fix restarted seven validators after a long pause, two of them with `d33159a`. The five suspended ones reported `skip`, although no beacon existed (three runs). Released nodes never flag a missing beacon, so their reports count as having it. No fix was attempted: `known_issue_suspended_node_misses_the_beacon_of_released_validators`.
