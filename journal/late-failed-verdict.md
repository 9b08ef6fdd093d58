# A late failed verdict on a lane batch waited for one more block

A model reading the lanes found it, and a test of the data path confirmed it. It was not reproduced on real processes.

## Cause

Each block makes the failed batches due again, since their verdict can change with the state. A verification that read the state before a block, and ended after that block, missed this step. The batch stayed failed for the whole next height, although it was valid there.

By reading, only a faulty producer can publish such a batch, since a correct one's is valid from its check height. No accepted transaction is lost, because an unverified batch covers no entry. But the node could not vote for a proposal that named the batch, and needed a block download to execute it. Many such nodes could delay that height.

## Fix

A failed verdict makes the batch due again if the tip has advanced during its verification.

## Cost

None beyond the intended one: an invalid batch is verified at most once at each height.

## Test

`verifies_a_batch_again_if_a_block_executes_before_its_failed_verdict` fails without the fix.
