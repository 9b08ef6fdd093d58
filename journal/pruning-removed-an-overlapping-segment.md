# Pruning removed an overlapping segment with retained blocks

Storage schedule 2000013283 of the simulator found it, as the only failure of a long run.

**How it showed.** A segment of the heights 24 to 55 was unreadable for two seconds. The node began to repair it with a new segment from height 33, and lost power. After its restart the old segment was readable, and supplied the heights that the new one lacked. The next pruning, below height 52, then lost the blocks 52 to 54, which the node had to retain. Its peers still had them.

**Cause.** Pruning removed the first segment once the second started at or below the new oldest height. That assumes that segments do not overlap, while reads already allowed for it.

**Fix.** A segment that may reach a retained height is removed only if its own header shows that it ends earlier, or is corrupt. A failed read keeps it.

**Test.** `pruning_keeps_an_overlapping_segment_while_it_supplies_a_retained_record`. The schedule passes too. The case has not run on real processes.

**Cost.** A pruning can read one more header, and an unreadable segment stays for up to 31 further heights.
