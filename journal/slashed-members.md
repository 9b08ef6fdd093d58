# Slashed members could not serve their groups

A model testing safety found it. 3 of 10 validators were slashed, and then ran correctly. When 2 of the other 7 crashed, the chain paused with a quorum and 8 of 10 group members running.

## Cause

A slashed validator left the address book at once, and connected as a guest, whose shares and votes are ignored. Its groups still counted it until they retired. The manual said both that it keeps its duties and that it is a guest.

## Fix

It stays in the address book while it is in the validator set or in a group, or is a member of the newest block's group, which still signs that block's state and the next beacon. Accepting shares from guests instead would let anybody cause pairing checks.

## Cost

Until then, a validator with no bond to lose has a registered peer's budgets. It is one of the 30% that those budgets already assume to be faulty. A node of the previous release still treats it as a guest.

## Evidence

In the tester's script the chain advances (one run). `evidence_slashes_only_its_signer_and_only_once_and_makes_it_a_guest` asserted that nobody dials the slashed validator, which was the bug. It now asserts the dial, as
`evidence_slashes_only_its_signer_and_only_once_and_keeps_it_a_peer_during_its_duties`. `slashed_validator_is_registered_until_it_has_left_the_set_and_its_groups` tests when that ends.
