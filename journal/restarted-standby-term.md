# A correct validator restarted a standby term, and was slashed

A model that checked recorded histories found it on real processes, with 16 validators and 500 ms rounds. After a partition of about 4 s, a correct validator signed batch 0 of one standby term twice. A faulty peer requested both, and the validator lost its bond. `8bac2f77` introduced the bug, and no release has it.

## Cause

A ticket counts as outdated while the tip is two blocks later and `6 D` old. During a catch-up that is true for an old block, and false again for a newer one. The producer dropped the term's state in between, and then began it again. A backward step of the clock had the same effect.

## Fix

Two independent rules now prevent it, and neither depends on a clock or on the tip.

- The producer records the start height of the newest term that it has begun in each lane, and begins only later ones.
- The data path stores a batch of its own only if its sequence number is the next one. In a debug build that is an assertion, so every test of the lanes and of the simulator checks it for each node.

`producer_never_begins_a_term_again_after_its_ticket_was_outdated` fails at that assertion without the first rule. The simulator's checker had missed the case, because it sees only batches that a node verifies, and no correct node requests the second branch.

## Cost

A standby term whose ticket was outdated once takes no further entries. Their entry nodes retry them.
