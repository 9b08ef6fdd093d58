# An archive that is behind its peers' retention

## Problem

Models testing storage, consensus and scale each found it. An archive never took a snapshot, since its logs could hold no gap.
After 11 to 21 minutes of downtime its peers had pruned its next block, so it stayed behind for ever and was ejected. The
documented backup, which stopped the node, could cause that. Among 200 validators it did not even find the archive that had the blocks,
because it asked one random validator in four network delays.

## Options

| Option | Verdict |
| --- | --- |
| A default retention of over 30 minutes | Triples every node's blocks on disk, and only moves the limit. Not built. |
| Probe more validators in consensus | Helps only if another archive exists, and the validator waits for the whole download. Not built. |
| Take a snapshot, and fill the gap afterwards | Chosen, on top of [gaps in the logs](archive-gaps.md). |

The block repair already asks every validator in turn, so it finds other archives, and consensus did not change.

A peer's results for the gap cannot be verified: the archive has no digest of them, and the history commits neither to
`inclusion_distances` nor to `draw_changes`. The archive therefore executes the fetched blocks, from the snapshot below the gap.
That also repairs results whose digest is lost, with no peer at all. Peers get 30 s first, because a replay of an old height starts at genesis.

The backup is now two `rsync` commands beside the running node.

## Failed attempts

- The index waited at a gap for ever if no peer had the blocks. It now skips a gap that has not changed for 60 s.
- In a run with a single archive, the index then continued at height 561 although the snapshot had been installed at 280, because
  that snapshot was deleted meanwhile. The first snapshot above a gap now stays too.
- I assumed that an archive which keeps its old records can prove them. In the same run, a receipt of the first heights was `unknown`: its
  path needed the history record of height 128, which lay in the gap, and nobody had it. Pruning nodes now keep 16,384 further history
  records for their peers, about 16 MB by estimate. Clients still get 410 for them. A fixed count failed the
  soak test, whose evidence period is shorter, so that period bounds it too.
- The history entry was then provable, but that receipt still was `unknown`. Its expiry lay in the gap, and the search falls back on only the 60 heights before
  an expiry whose results are lost. Searching the whole validity window passed a test, but that window is a day, so one query could have cost
  17,280 reads. I dropped that change, and the limit remains.

## Evidence

- `archive_keeps_its_history_across_a_snapshot_sync_and_fills_the_gap`, `archive_downloads_a_snapshot_only_after_blocks_stop_arriving` and
  `index_waits_at_a_gap_and_skips_it_once_no_peer_supplies_its_blocks` failed with the old behaviour put back.
- `archive_catches_up_beyond_its_peers_retention_and_fills_its_gap_from_another_archive` runs it on real processes, in a pause that needs the archive.
- `archive_proves_the_heights_below_a_gap_with_a_pruning_peers_history_records` covers the history records.
- The testers' scripts for the backup and the ejection no longer show the bug.
- The script with 200 validators needs nine cores, so I ran a copy with 64 and groups of 16. The archive advanced again after 21 and 13 s. That copy was not run on the old release.
- On four processes with 200 ms rounds, a copy of a running archive was restored after its peers had pruned. It voted after 14 s,
  and had the gap's receipt and a complete index 3 s after the other archive was started.

## Costs and limits

- A replay holds a second state in memory, and each gap keeps two snapshots.
- If no node has a gap's blocks, they are lost, as are the results of the fetched blocks above them. Two archives avoid that.
- The requests for such blocks never end. After each start, the index waits 60 s at that gap again.
