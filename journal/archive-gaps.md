# Gaps in place of deletion

## Problem

A model testing storage truncated an archive's last results segment. The next start deleted every older segment, back to
genesis, and logged nothing. Losing two history segments did the same to the history. With one flipped bit in a block above
the newest snapshot, the start deleted all later blocks, although no other node had them.

A model reviewing the causes found the common one: each log held one contiguous range that ended at the tip, and recovery
restored that by deletion. It listed further triggers: two damaged snapshots cleared all blocks, lost block segments removed the
intact snapshots above them, and a failed read of results truncated all later ones.

## Options

| Option | Verdict |
| --- | --- |
| Choose an older base that all logs reach | Fails when no such snapshot is left, and moves the tip back. |
| Rename the records aside | Keeps the bytes, but serves none of them. |
| Record the missing heights as lost | Chosen. The format already had lost records, so no stored format changes. |

## What was built

- `HeightLog::write` takes a record at any height. The heights between become lost records.
- Each log keeps its damaged heights as ranges. That replaced three capped sets in the chain.
- Recovery starts from the newest intact snapshot, stops at a damaged block, and keeps what lies above. No read passes the tip.
  Once a peer supplies that block, the executor continues from the disk.
- Stored results are replaced one at a time, and only by recomputed ones.

A repair descends, so `repair` created one file for each height of a lost range. A new segment now starts at an aligned height, with
lost records below the first write. The price is that each repair rewrites its segment, on average half of it.

## Evidence

`keeps_every_intact_record_and_restores_the_others_under_seeded_faults` flips, truncates, removes or makes unreadable each file
of an archive, with two further random faults and a failing write. It requires every intact record after the restart, and the
original bytes of all records after the repair. It does not make a log's last segment unreadable, which stops the start.
`keeps_older_records_if_a_log_ends_below_the_newest_snapshot` and
`keeps_the_blocks_above_a_damaged_one_and_serves_none_before_it_is_executed` are the reported cases. All three failed with
the deletion put back. The tester's three scripts no longer show the bugs on real processes.

Three tests asserted the old choice of a base, and now assert the new one: a snapshot above a shortened log is kept, a crash during an
installation recovers the snapshot as soon as that is durable, and a node that lost its log has it from height 20 only if it prunes.

## A crash during an installation

This change caused a regression, which a model testing storage found by killing a pruning node between the publication of a downloaded snapshot and the removal of its logs. Recovery recorded the skipped heights as lost.
No peer had them, so the index waited for their repair, and pruning waited for the index, for up to 8,192 heights.

Recovery now finishes the installation if all three logs of a pruning node end below its newest snapshot, and `installed-snapshot` names that height.
The first version lacked that file. It therefore deleted the intact logs and the older snapshot of a directory whose three logs were all short, as in a copy of a running node: `keeps_logs_that_all_end_below_a_snapshot_of_the_node_itself`.
Letting a pruning node's index skip a gap after 60 s, as an archive's does, was rejected: a partition of that length would cost it its history for good.
`crash_during_installation_recovers_the_old_tip_or_the_snapshot` now also requires that no gap remains.
In the tester's script the index continued after the restart (one run).
