# Recomputed results were not durable

The simulator's storage schedules found this, with the seeds 2000017280 and 2000017505. A start skipped an unreadable snapshot, and recomputed the results below it. After a power loss the snapshot was readable again, so nothing recomputed them, and their receipts were gone.

Only the writer of a snapshot called `sync_results`. Recovery now calls it whenever it has skipped a snapshot, which costs four fsyncs in such a start.

`results_recomputed_below_an_unreadable_snapshot_survive_a_power_loss` tests it. [The late schedules](late-storage-schedules.md) has the first test, which passed without the fix, and the unreadable download that the same run found.
