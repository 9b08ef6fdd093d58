# One start without `--archive`

## Problem

A model testing storage started an archive once without the option. Its next snapshot pruned the whole history, and with the
option back nothing was fetched again. A model testing the API found that draws which finished meanwhile got 410 for ever, even
if nothing was pruned, because only an archive wrote `draw-heights`.

## Options

The review proposed a marker file, and refusing a start without the option. A refusal stops a validator for a mistake that
the node can correct, and an existing directory would have no marker at its first start after the upgrade.

Only an archive writes `results-digests`, so that file is the marker, and the node runs as an archive with a warning. It counts if it
reaches the first stored block, so a node that an earlier release turned into a pruning one stays that. It also must reach
height 33: `dervanta devnet` starts two nodes as archives, and test harnesses remove the option after those first blocks.
An archive that has only the chain's first 32 blocks is therefore not protected.

An archive treats every height below its logs as a [gap](archive-catch-up.md). At its start it indexes the draws of the results that
have no digest. Until then, such a draw gets 503 and not 410.

## Evidence

`archive_prunes_only_after_its_digests_are_deleted_and_can_become_complete_again` and `new_archive_indexes_the_draws_that_finished_before`
failed with the old behaviour put back. Both testers' scripts no longer show the bug.

## Cost

`--archive=false` no longer turns an archive into a pruning node; its operator deletes two files. Each start reads 40 bytes for each height, in the background.
