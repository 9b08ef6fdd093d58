# Beacons of version 1 got 404 or 410 around the upgrade

A model testing the API found both. Before the first block of version 2, a final beacon was `not_final`, and an event replay ended with it.
Afterwards, a pruning node answered 410 for beacons whose blocks it retained.

The history is empty until the migration, and the node compared the height with its length. It now takes such a beacon from the block log, and a history proof in that interval gets 503 instead of `not_final`.

Version 1 did not record a beacon's group, so the node replayed the key changes of all history records from height 1, which pruning removes. The
finder proposed storing those changes at the migration. That is unnecessary, and would not help a node that has already migrated: the state
holds each group's activation and retirement for the evidence period, and version 1 kept them all. Only older heights still scan the records,
so a pruning node that retains more than an evidence period can still answer 410 for those.

`serves_retained_beacons_of_version_1_before_the_upgrade_and_after_pruning` compares each group with an execution of the stored devnet. Both reproductions,
which use the released version 1, no longer show the bugs.
