# The upgrade asked for the checkpoint that it had been given

A model testing the operator's tools followed the manual's upgrade on a chain of version 1 that was older than its evidence period. Every node refused, and asked for an unexpired checkpoint of a retained height, which it had.

A checkpoint of version 1 commits to group keys and to no block, so `find_anchors` skipped it silently. Stored blocks could be linked to it only by verifying the signatures of every group since, which was not built. The procedure now saves a block ID on that version, and the refusal names the cause. `names_a_checkpoint_of_version_1_as_the_cause` checks the refusal.
