# A reused backup hid intact blocks

A model reading the backup procedure suspected this, and another reproduced it. It backed up an archive, rebuilt that archive from its peers, and backed it up into the same directory. The restored node answered 503 for 28 blocks that the copy held.

**Cause.** A snapshot sync shifts the segment boundaries, and [the procedure](backup-kept-obsolete-markers.md) deleted no segment. The old last segment held heights 610 to 612, and lay inside the new one of 609 to 640. A read used only the segment with the highest first height.

**Fix.** If that segment lacks a record, a read tries the lower ones that reach its height. The search for lost records does the same, and a truncation also cuts those segments, whose records would otherwise return.

That makes such a copy whole, but a mixed copy has two more faults that no reader can repair. A partial segment of a node with a gap overwrites the complete one of the same name. Forged segments of a deleted data directory outlive the `unlinked-ranges` that withheld them. The manual therefore writes each backup to a new directory, with hard links to the previous one.

**Cost.** A read of a damaged record opens each segment that starts within 31 heights below it. Each backup takes the space of its snapshots and changed files, and the operator deletes old ones.

**Tests.** `partial_segment_of_an_earlier_copy_hides_no_record` and `truncation_removes_the_records_of_overlapping_segments`. No test runs the manual's commands, since they need `rsync`.
