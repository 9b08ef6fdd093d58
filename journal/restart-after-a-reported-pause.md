# A lagging URL counted as a report of a pause

## Problem

A model testing checkpoints gave a validator with an expired tip the URL of a correct node that was equally far behind. That counted as [a report of a pause](expired-tip.md), so the validator followed withdrawn validators.
It would have noticed at the URL's first current checkpoint, but that obligation was only in memory. After a restart its tip was recent, and it never asked again.

## First attempt

The node writes `checkpoint-expected`, and keeps requesting its URLs at each start until one supplies an unexpired checkpoint. `checkpoint-required` could not serve here:
it suspends the node and withholds its checkpoint, so nodes that name each other would deadlock after a true pause. That exposed the forgery later, but until then the node was synced on the forged chain.

## Fix

An expired checkpoint from a URL no longer lets a node extend its tip. The URL's node sees the same in a pause as in its own absence, so no rule on its answers can be safe, not even agreement among several URLs.

A devnet that was stopped for a week, and a testnet with its fixed old genesis, still start unaided: their URLs end with `#reports-pause`, because one operator holds all of their keys.
A flag would have stopped older releases that run the same command line. A confirmation that the devnet writes at its start would expire within seconds in tests with a short evidence period.

## Cost

After a pause that exceeds the evidence period, the operators of a quorum and of the URLs' nodes must run `confirm-checkpoint`. Shorter pauses end unaided, on a chain of any age.

## Evidence

`expired_checkpoint_of_a_url_does_not_replace_a_confirmation` and `compares_its_chain_with_a_url_that_reported_a_pause_before_a_restart`.
On real processes, a validator whose URL had its own expired tip followed the other three before the fix, and stayed at its height after it.
After a long pause of all four, three confirmations made all of them synced (one run each).
