# The audit reported false violations on a busy machine

A model testing the checks ran `double-notarization` 82 times on shared cores. Four runs ended with `SAFETY_VIOLATION`: the burned total, the supply and one proposer's balance differed from the audit's model. Fourteen ended `INCOMPLETE`, without a refund or a ticket proof.

## Cause

The audit's ledger paid the reward for every transaction of a block. The ledger pays it only for the first quarter of `max_block_bytes`, and only a slow machine makes the scenarios' blocks that large. The incomplete runs had stopped their load after a fixed time, before any draw had closed.

## Fix

`count_rewarded_units` applies the limit, and `test_rewards_only_the_first_quarter_of_a_full_block` checks it. The specification did not say what happens to the transaction that crosses the limit, so that detail came from the ledger's code and is now specified. Scenarios [wait for their required cases](market-audit.md).

I first assumed that the recovered audit with the market had this limit, and said so in its commit message. It did not.

The two runs that ended with `LIVENESS_TIMEOUT` were not examined.
