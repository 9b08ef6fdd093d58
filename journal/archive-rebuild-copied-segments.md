# An archive's rebuild wrote 16 times its size

A model testing large data rebuilt an archive from a history store, and measured its writes.

**Cause.** A write below the tip copies its segment of 32 heights. The download from a store wrote each block and each history record by itself, and so did the replay that recomputes the results.

**Fix.** Both collect the records of one segment, up to 32 MiB, and write them together. The download verifies each against its child in the batch. A source's first batch has one height, and each success doubles that, so a slow store is still measured with a single height.

**Rejected.** Filling a lost record in place needs another segment format, because the header lists ascending offsets.

**Test.** `rebuild_of_an_archive_copies_each_segment_once` allows three times the stored bytes, for the download and for the replay.

**Cost.** A batch takes memory, and a crash loses up to 32 downloaded heights. A history record from a peer still copies its own small segment.
