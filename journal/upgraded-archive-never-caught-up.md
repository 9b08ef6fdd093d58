# An upgraded archive never caught up

## Problem

A model testing upgrades stopped the only archive of a `d33159a` chain for longer than its peers' retention, and upgraded every node.
With a current checkpoint, or with an expired tip and a checkpoint URL, the archive stayed at its height and answered 503 for its whole history.

Since [an earlier fix](unverified-blocks-were-served.md), every archive of that release distrusted all of its blocks below a checkpoint, and took no snapshot without a peer's proof of its tip.
Pruning peers had deleted the history records for that proof. That rule had never run on real processes.

## Fix

`d33159a` wrote `checkpoint-required` when its tip expired, and removed it at a downloaded checkpoint. Only that file together with an unexpired tip shows unverified blocks, so only that archive still records height 0.
Any other is treated like an archive of this release: it records its tip if that has expired, and withholds higher blocks until a checkpoint verifies them.

| Option | Why not |
| --- | --- |
| Record height 0 whenever `checkpoint-required` exists | An archive that `d33159a` restarted after a long outage has the file, although it accepted no block. |
| Let the operator confirm the stored tip | An ordinary upgrade would need a manual step. |

## Cost and limits

- If `d33159a` accepted forged blocks without a checkpoint URL, or their timestamps have expired too, the directory is indistinguishable from that of an honest outage. The archive kept serving those blocks, until [a later fix](forged-blocks-of-the-previous-release.md) replaced this one.
- An archive that has extended an expired tip [still needs the proof](forged-blocks-below-a-snapshot.md#cost), or the remaining blocks.

## Evidence

`archive_of_the_previous_release_needs_no_proof_of_its_tip_after_an_outage` fails without the fix.
On four processes, the archive stayed unsynced before the fix in both cases. After it, the archive was synced in 12 s and served its old blocks, also if `d33159a` had left `checkpoint-required`.

The only archive of this release needed no fix. With only a checkpoint URL, it was synced within 16 s after an outage of 2.5 evidence periods (three runs each with SIGKILL and SIGSTOP).
