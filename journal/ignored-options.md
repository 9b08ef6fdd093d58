# An obsolete option hid a current one

A model testing the operator's tools followed two pieces of the node's own advice, and neither helped.

**A current `--checkpoint-file` had no effect** while the configuration still had an expired `checkpoint`. With that text in `DERVANTA_CHECKPOINT`, `confirm-checkpoint --checkpoint-file` even confirmed the expired checkpoint. The text always won. A node now takes the newer of the two. A command does so only if the text comes from the environment, because an offline proof can be linked to exactly the checkpoint in the flag.

**A seed's new address was never dialed** if its old one preceded it in the list. The address book took the first seed with the key. Dials now take every address of a key in turn.

Neither fix has a cost, and neither case shows any more on real processes. The tests are `takes_the_newer_of_the_checkpoint_and_the_checkpoint_file`, `newer_checkpoint_file_outranks_the_checkpoint_in_the_environment` and `dials_every_address_of_a_key_in_turn`.
