# A damaged vote passed as a torn tail

A model testing known bugs restored the header that `safety.log` had before its last sync, as a power loss can, and flipped one bit in that sync's record. The validator restarted, and signed Skip in a view in which it had sent Commit.

## Cause

The header holds the synced size, and was written after the fdatasync without one of its own. A vote left in between. After a power loss, its record lay above the stored size, where damage counts as a torn tail.

## Fix

`sync` makes the header durable with a second fdatasync before it returns. `damage_to_a_synced_safety_record_is_detected_after_a_power_loss` shows it.

The original script still shows a contradiction, because it writes the old header itself. With this fix, only a disk that ignores fsync can produce that file, and the fault model counts such a validator as faulty.

These alternatives were compared by reasoning:

| Option | Drawback |
| --- | --- |
| Write the header before the only fdatasync | A power loss could keep it without the records. Every such log would be corrupt, and a mass restart would need `recover`. |
| Mark every log with a torn tail as incomplete | The same. |
| Write each vote twice in one sync | It saves the second fdatasync, but changes the format, and a prepared body would be written twice. |

## Cost

Each prepare and commit vote waits for one more fdatasync, of one overwritten block without metadata.
