# The format of a history store

A block used to survive only if an archive ran within 21 minutes of it. History now also lives in files that any web server or object store can hold.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Boundaries | 64 heights | Segments of equal size. Commit certificates differ between nodes, so two publishers would cut at different heights, and a reader would need a listing. |
| Compression | One zstd frame for each record | One frame for each segment. A receipt would cost the whole segment: 64 MB at 3,000 transactions a second and 5 s rounds. |
| Offset table | At the front, with fixed entries that each name the format | A header or a footer, either of which costs a third range request. |
| Never overwriting | Stage, fsync, hard link | A rename, which replaces the object of another publisher. |
| A lost block | The rest of its range is published as `.partial` | Waiting for a repair, which would stop pruning. An incomplete segment under the usual name would block a complete one for good. |
| The publisher's position | A file in the store | A file in the data directory. An emptied store would then count as published. |
| Snapshots | One whenever the segments after the last have 8 times its size | Each snapshot of the node, which would exceed the blocks of a quiet chain many times. |

The manifest is the only object that is replaced. Two publishers can race for it, so each update lists the snapshots again instead of appending to what it read.

Records are stored as the node's logs hold them. Results repeat each transaction's ID twice, and those 64 bytes do not compress. With a transaction of about 80 bytes, a segment should therefore take about 150 bytes for each (computed), and not the intended 100. Recomputing the IDs from the blocks would close that gap, and needs a new tag in the offset table.

The test over HTTP first took 67 s. The guess was too many small writes, and buffering them changed nothing. The test's server lacked `TCP_NODELAY`, so each range response waited 40 ms for an acknowledgement.
