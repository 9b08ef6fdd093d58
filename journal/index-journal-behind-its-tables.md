# A journal that ended before its tables

## Problem

A model testing storage truncated the index's journal to 70% on a node with `index_retention`. `first_height` rose from 181 to 261 without a warning, although a flipped bit at that offset cost nothing.
fjall replays the `clear` of a reused keyspace, which deletes its tables. [The repair](index-errors-and-damage.md) emptied such a journal only if valid batches followed the damage, and took every truncation for a torn tail.

## Fix

The journal alone cannot tell the two apart, but the tables can. If those of a cleared keyspace hold a higher sequence number than its last batch, the journals are emptied, and the follower executes the unflushed blocks again.

That assumed that the tables hold every older partition. A model testing power loss showed that they do not after a restart: the replayed `clear` moves each reused partition back into memory, and only the newest was flushed again.
Unsynced pages that reached the disk out of order then emptied the journals, and 210 of 262 heights were lost. Each start now flushes every partition before it writes to the journal.

## Cost

Each start opens the trees of the cleared keyspaces once more, and writes what the journals hold to tables. I did not time it.

## Evidence

`damaged_journal_keeps_the_tables_of_reused_partitions` truncates at the end of a batch and inside one. `journal_that_is_damaged_after_a_restart_keeps_reused_partitions` restarts first.
In the tester's script the history kept every height that its retention covers (one run).
