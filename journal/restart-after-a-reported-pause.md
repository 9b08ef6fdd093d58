# A restart after a reported pause

## Problem

A model testing checkpoints gave a validator with an expired tip the URL of a correct node that was equally far behind. That counts as [a report of a pause](expired-tip.md), so the validator followed withdrawn validators.
It would have noticed at the URL's first current checkpoint, but that obligation was only in memory. After a restart its tip was recent, and it never asked again.

## Fix

The node writes `checkpoint-expected` before it acts on the report, and keeps requesting its URLs at each start until one supplies an unexpired checkpoint. `checkpoint-required` could not serve here:
it suspends the node and withholds its checkpoint, so nodes that name each other would deadlock after a true pause.

## Limits

Until its URL has caught up, the node still follows the forged chain and is synced. A URL is trusted, and its node cannot tell a pause from its own absence either:
`known_issue_lagging_url_counts_as_a_pause`.

## Evidence

`compares_its_chain_with_a_url_that_reported_a_pause_before_a_restart`.
The tester's script needs forgers of the previous release, which cannot run a new chain of version 3, so I ran a copy that creates the devnet with that release. After its restart the validator exited with the history mismatch (one run).
