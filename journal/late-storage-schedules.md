# Five failed storage schedules

The seeds from 2,000,010,500 to 2,000,019,999 ran on `b684c685` in batches of 500, of which four failed. A fifth seed failed in CI on `b8196983`.

| Seed | Cause, from the trace and the code | State |
| --- | --- | --- |
| 2000013488, and 2000000131 in CI | Power failed during the repair of a block. The checker read the disk before it dropped unsynced writes, and so required a record that had never been durable. | The checker reads the new records without the one rename whose fsync the power loss interrupted. |
| 2000017280, 2000017505 | Recovery skipped an unreadable snapshot, and did not fsync the results that it recomputed below it. | Recovery now syncs them. A first test erased three records in the middle of the log and passed without the fix, because such a repair rewrites its segment durably. Only appended results were at risk. |
| 2000012596 | A staged snapshot was unreadable, and the node exited. | `ChainError::DamagedDownload` separates that from a false snapshot. The node downloads it again and bans nobody. The download from a history store had the same fault. |

## The checker no longer asks the node

The first correction excused every new block that the stopping node listed as a gap, at every power loss. A node with a wrong list could so have lost a finished repair unnoticed. The disk in memory now records whether its power failed in the sync of a directory, and supplies a view without the change that preceded this sync. The checker requires every record of that view up to the tip, and checks the whole disk for forged ones.

Dropping all unsynced writes before the read was rejected, because it would excuse each missing fsync. `view_omits_only_a_rename_whose_sync_was_interrupted` tests the view.

With protocol version 5, only a seventh of the seeds started at version 4, where five sevenths had. The seeds from 3,000,000,000 all do, and CI runs 120 of them in addition.
