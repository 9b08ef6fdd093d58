# A power loss of all members lost a group's dealings

A model testing storage noticed that `groups/` was never fsynced. I restarted seven validators as a new group activated, and emptied the group files that no fsync had covered in the last 30 s. With two validators sending invalid shares, the chain stopped after 6 blocks, and stayed stopped. With the files intact it ran.

**Cause.** The files counted as a cache, since a member fetches a lost dealing from the others. But all members write a dealing at the same moment, and the state keeps only its hash. Without the polynomial, no collector can tell an invalid share from a valid one.
The default phases are longer than the kernel's write-back delay, but the last dealing and the reports can still be within it.

**Fix.** Each file is written with the durable replacement of the storage crate, before the member reports. Reading dealings from blocks again would work only until those are pruned.

**Cost.** Two fsyncs for each dealing, at most 256 in a key setup, on the low-priority thread.

**Test.** `publishes_a_group_file_without_a_write_in_place` only shows that the durable replacement is used, since a process cannot observe an fsync. On real processes, a trace of system calls showed an fsync for every group file, and the chain ran.
