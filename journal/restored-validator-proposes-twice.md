# A restored validator proposed twice

## How it showed

A model testing finality restored one validator from a disk snapshot during a pause. It had proposed since the snapshot, proposed again, and lost its bond. A connected peer had sent it its own first proposal.

## Cause

Evidence of a rollback was a signature *above the log's signed height*. In a pause the old log has reached the same height, and the handler of proposals did not look for the node's own at all.

## Fix

Before its fence is final, a node now compares what it sees with what the log holds for that height. Its own proposal in a view above the logged one marks the log incomplete. So does its bit in a certificate whose vote the log lacks. The log keeps votes only for two views, so an older certificate is no evidence; the simulator's check against false evidence would fail otherwise.

A restored copy is now also [recognized by itself](restored-validators-fork.md).

## What remains

A vote that only aggregators hold is never sent back to its signer. After a rollback in place, the node can therefore still contradict a vote that is in no certificate.

## Cost

None for a node with a current log.

## Tests

`own_proposal_that_the_log_lacks_marks_it_and_is_not_repeated` and `own_vote_that_the_log_lacks_at_its_signed_height_marks_it` fail without the comparison.

The original case waited for the restored node to fall back, which it no longer does. A copy that also accepts `incomplete_log` leaves the validator active with its whole bond. That holds for a copied log, and for one restored through a hard link, where the proposal is the only evidence.
