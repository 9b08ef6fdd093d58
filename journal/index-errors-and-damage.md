# The index deleted intact history

## Problem

Models testing storage and the API each made a pruning node delete its whole history: with one EIO on a write, one EIO on a query's read, and one ENOSPC that `tempfile` had wrapped. A review found more ways by reading: one damaged partition, another layout version, a failed read of the older snapshot, a truncated journal, and a run without `--index`.

There were two causes. Every error outside a list of ten errnos counted as damage, and the only response to damage or a gap was to remove the directory.

## Fix

- **An error is not damage.** A failed system call only fails its query, or is retried. An error that stored bytes can cause makes the node verify each table against its checksum in the manifest, with the store closed. Only a failed verification or a missing referenced entry removes anything.
- **Damage has an extent.** Only that keyspace leaves the store. An archive deletes it, and a pruning node moves it to `index/quarantine/`.
- **The store holds several runs of partitions,** and readers see one. `first_height` follows a gap, because a statement across it would be false. The follower fills a gap if it can replay it, and then joins the later run, so an archive rebuilds only the damaged partition.
- **A replay starts above the history** only if every stored state below it is damaged, and not after a failed read.
- **A run without `--index`** defers pruning for 8,192 heights. Refusing to start was rejected, since the manual has told operators to turn the option off.
  A model testing storage saw a node prune at height 8,776 although it had logged 12,892: the lag counted from the oldest snapshot. It now counts from the start, as `lag_of_a_disabled_index_counts_from_the_start` shows.

## What was not obvious

- On a quiet chain the memtable never filled, so the journal held the whole history, and one bad byte in it cost everything after that byte. The follower now flushes at the height of each snapshot. A journal then holds only blocks that the node can execute again.
- fjall replays the `clear` of a reused keyspace at every start, which deletes its tables and relies on the rest of the journal. A damaged journal with a clear is therefore emptied, and not truncated. That first missed [a journal that had lost its end](index-journal-behind-its-tables.md).
- fjall resolves a journal's keyspace by its name, so a new partition never gets the name of a quarantined one.
- fjall's write stalls do not end after a failed flush. They are off, and the index's own wait checks for that failure.
- My first test of a failed read passed without the fix: it hid `current`, whose check was already classed as harmless. It now hides the manifest.
- The first deferral of pruning applied to any `index/`. A devnet creates one at its first start, so a node from which a test removed the option never pruned. It now needs 33 blocks.
- I wrote a timeout for a block that no peer supplies, and removed it, because the repair of an archive's gaps came to report that itself.

## Cost and limits

One flush for each snapshot interval, which I did not time. Without `index_retention` there is one partition, so a damaged table still cuts a pruning node's whole history. Regular partitions were rejected, because a query for an idle account reads every one. Damage to fjall's list of keyspaces quarantines all of them.

## Tests

`damage_to_a_file_costs_a_pruning_node_at_most_the_heights_up_to_its_partition` (seeded), `archive_rebuilds_only_the_damaged_partition`, `keeps_the_heights_before_a_gap_and_serves_them_once_it_is_filled`, `damaged_journal_keeps_the_tables_of_reused_partitions`, `failed_read_deletes_nothing`, `failed_system_call_suggests_no_damage`, `failed_flush_ends_the_wait_for_it` and `replay_starts_above_its_height_only_after_damage`. On real nodes, each of the three injected errors left `first_height` at 1 (one run each).
