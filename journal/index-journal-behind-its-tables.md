# A journal that ended before its tables

## Problem

A model testing storage truncated the index's journal to 70% on a node with `index_retention`. `first_height` rose from 181 to 261 without a warning, although a flipped bit at that offset cost nothing.
fjall replays the `clear` of a reused keyspace, which deletes its tables. [The repair](index-errors-and-damage.md) emptied such a journal only if valid batches followed the damage, and took every truncation for a torn tail.

## Fix

The journal alone cannot tell the two apart, but the tables can. If those of a cleared keyspace hold a higher sequence number than its last batch, the journals are emptied, and the follower executes the unflushed blocks again.

## Cost

Each start opens the trees of the cleared keyspaces once more. I did not time it.

## Evidence

`damaged_journal_keeps_the_tables_of_reused_partitions` truncates at the end of a batch and inside one.
In the tester's script the history kept every height that its retention covers (one run).
