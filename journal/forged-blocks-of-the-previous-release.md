# Forged blocks of the previous release

## Problem

The model that [let an upgraded archive catch up](upgraded-archive-never-caught-up.md) recorded that such an archive trusted whatever `d33159a` had accepted above an expired tip. After a true snapshot, it was synced and served those blocks.

## Fix

No file distinguishes that directory from one after an honest outage, so the guess by `checkpoint-required` is gone. An archive or indexed node of an earlier release counts all of its blocks as unverified when it is first below a checkpoint.
It still catches up, because [a snapshot needs no proof of them](unprovable-tip.md). A start without a checkpoint no longer writes `expiry-tracked`, which had ended the suspicion without any evidence.

## Cost and limits

- Such a node answers 503 until it reaches that checkpoint or installs a snapshot.
- A sole archive that is by then over 16,384 heights behind its peers' retention serves its old history only after its operator pins the old tip.
- Until it gets a checkpoint, a node cannot notice that an earlier release followed a forged chain.

## Evidence

`upgraded_archive_takes_a_snapshot_and_withholds_its_blocks_until_its_tip_is_pinned`.
On five processes, an archive of `d33159a` followed a second chain, and was upgraded. Before the fix it served a block of that chain while synced. After it, the archive synced and answered 503 for those blocks and index rows, also after a restart.
After an honest outage beyond its peers' retention, it linked its blocks by their history records and served them (one run each).

## An attempt without a checkpoint

A later build counted those blocks as unverified at the first start, even without a checkpoint. It broke the ordinary upgrade: two of four validators of an honest `d33159a` chain were archives, and after their upgrade both answered 503 and stopped voting, so the chain paused. With the present rule it kept running (one run each).

No narrower rule exists. The forged blocks have valid certificates of the validators that the stored state names, and the forgers choose their timestamps. Files that were written long after their blocks also result from an honest catch-up or a restored backup. Peers cannot decide it either, since the node knows only the forged chain's validators. Only a checkpoint adds information, so `known_issue_upgraded_node_trusts_forged_blocks_without_a_checkpoint` stays.
