# An accelerated run of 200,000 heights

## Problem

No run had lasted over 12 minutes, so every bound on growth rested on reading the code. At 500 ms rounds, 200,000 heights take 28 hours.

## Options

| Option | Result |
| --- | --- |
| A devnet with very short rounds | Not tried. Every node would verify 50 million signatures, and a late DKG would eject validators on a loaded machine. |
| Only the state machine and the store, in one process | It would miss the address book, the dealings on disk, the caches of keys and the index |
| A whole node process that gets final blocks over a socket | Chosen. It needs one hook in `Extension`, which the production binary does not use. |

The producer makes real beacons, state signatures, commit certificates and dealings, so ordinary nodes can continue the chain, and clients can verify it. Its first attempt to do so stayed paused, correctly: each node found its own vote in the state but not in its safety log. The run now writes those logs.

## Result

The executable was a release build without LTO of the change that added the run, on top of 74e96ff. It was pinned to four cores with nice 10, on a machine of 32 cores with a load average of 50 to 300. docs/operators/growth.md has the medians.

| Height | Memory, MB | Snapshot, kB | Disk, MB | Index, MB |
| --- | --- | --- | --- | --- |
| 10,496 | 106 | 2,947 | 37.0 | 151 |
| 30,976 | 118 | 3,143 | 37.7 | 153 |
| 41,216 | 138 | 3,176 | 37.7 | 153 |
| 71,936 | 137 | 3,189 | 55.4 | 158 |
| 143,616 | 140 | 3,187 | 37.8 | 158 |
| 205,056 | 135 | 3,186 | 37.8 | 158 |

The suspects were the key log, the group terms, the history log and the dealings. None of them grew. Only the new index retention did, twice; see index-retention.md.

The snapshot's early rise fits the fragmentation of the item table: random burns leave leaves with few live items, until their number converges. The one high disk value came while the starved index lagged by about 1,000 heights, which defers pruning. The step in memory followed another such lag; its cause was not established.

Start-up CPU time varied by a factor of two with the machine's load, so the command's own 10% check of it needs a quiet machine, and the short test omits it. Alternating starts on two copies of the data differed by 1.6%.

## Other runs on real processes

| Run | Result |
| --- | --- |
| A validator with 1 GiB and 1,024 descriptors, against 1,000 unread blocks of 2.6 MB | Peak of 145 MB |
| Then 200 invalid bodies of 2 MB, 2,040 long polls, 8,300 unfinished headers, 40 stalled uploads and 1,100 idle connections | Peak of 255 MB. It voted throughout, and a payment from another address was final during each. |
| An observer with those limits, after 64 guest bans at each node, beside two flooders and a false snapshot of 128 MiB | It synced, with a peak of 36 MB |
| A snapshot of 4.56 GB from four servers: 33 million items, whose names a local patch of the devnet padded to 128 bytes | Download 380 s, at the servers' limit of 3 MiB/s each; verification 139 s on starved cores; peak of 603 MB |
