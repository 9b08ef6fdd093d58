# A slow command replaced a listing that was signed during its precheck

A model testing the clients ran `item list --price 5` through a slow endpoint. During its precheck, the same wallet signed and sent a file that listed the item for 5,000. Both commands succeeded, the slow listing replaced the final one, and the item was sold for 5.

**Cause.** The command [looked for later commands](slow-listing-of-a-cosigner.md) before the precheck, and stored its own sequence number after it. In between, neither command saw the other. `transaction sign` had the same gap around its prompt.

**Fix.** Both check and store in one step after their last request, under a lock in the wallet's state directory. Checking again after the store was rejected, because a refused command would overwrite the number of the other. The first version still did that for the first wallet of a group that its cosigner refused, as a model testing it showed, so all checks now precede all stores.

**Cost.** A listing command now also fails for a later command that starts during its precheck.

**Test.** `command_with_a_slow_precheck_does_not_outrank_a_file_that_is_signed_during_it` and `refused_group_stores_no_sequence_beside_any_of_its_wallets`. No test covers the prompt.
