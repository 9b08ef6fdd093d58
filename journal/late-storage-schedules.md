# Five failed storage schedules

The seeds from 2,000,010,500 to 2,000,019,999 ran on `b684c685` in batches of 500, of which four failed. A fifth seed failed in CI on `b8196983`.

| Seed | Cause, from the trace and the code | State |
| --- | --- | --- |
| 2000013488, and 2000000131 in CI | Power failed during the repair of a block. The checker read the disk before it dropped unsynced writes, and so required a record that had never been durable. | The checker no longer starts to require a block that the stopping node lists as a gap. Every record that it required before stays due. |
| 2000017280, 2000017505 | Recovery skipped an unreadable snapshot, and did not fsync the results that it recomputed below it. | Recovery now syncs them. A first test erased three records in the middle of the log and passed without the fix, because such a repair rewrites its segment durably. Only appended results were at risk. |
| 2000012596 | A staged snapshot was unreadable, and the node exited. | `ChainError::DamagedDownload` separates that from a false snapshot. The node downloads it again and bans nobody. The download from a history store had the same fault. |
