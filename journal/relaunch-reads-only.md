# A relaunch changed the old chain's directory

A model reviewing the causes of deletions read that `--previous-data-directory` ran the node's whole recovery on the old chain's only
record. At a damaged block, that deleted all later ones, and the relaunch would then have started from the older state without a word.

`load_final_state` now opens every store read-only. It fails if the state that it reaches is below the last block, result or snapshot in the
directory, since a new genesis must not drop final blocks. An operator with such a directory needs another node's.

`reading_the_final_state_changes_no_file_and_fails_below_the_newest_block` compares every file, and failed when the function ran the node's recovery.
No script showed this on real processes.
