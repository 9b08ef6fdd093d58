# Dealings after a fallback to an old state

A model reviewing the causes of deletions read that a participant deletes, at its start, the files of every group that its state does
not name. After recovery had fallen back to an old snapshot or to genesis, those were the current groups, whose dealings only other members hold.

Group IDs ascend, so a state knows which groups have ended: those below its next ID in which the validator has no session. Only
they are deleted now. The files of later groups stay until the node has caught up past their end.

`keeps_the_dealings_of_groups_that_start_after_its_state` failed with the first later group deleted. No script showed this on real processes.
