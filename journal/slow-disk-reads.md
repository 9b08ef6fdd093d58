# A slow disk read delays only its own request

## Problem

On a node with one thread, two reads of an old segment that took 1 s for each system call raised a submission from 2 ms to 3.8 s. The API granted seven permits in separate pools, but all of them shared the two blocking threads of the node's runtime.

Reading the code showed two more couplings. Two slow reads held both disk permits, so every other disk read waited. And a segment was opened under the log's read lock, so a slow `open` blocked the next append, which blocked the status.

## Options

These were not measured.

| Option | Result |
| --- | --- |
| Raise the runtime's thread limit | Fixes submissions, but the API still depends on a number in another crate. |
| A thread for each of the 256 queued reads | Complete isolation, but each read can decode 32 MiB of results. |
| Asynchronous reads | Files and the index's store have only blocking calls. |
| The API owns a thread for each permit, and a stalled read exchanges its permit | Chosen |

A disk read that outlasts 200 ms gives up its pool's and its client's permits for one of 24 others. A fast disk thus still runs two reads at once.

## Test

The test replaces a segment with a FIFO, whose `open` blocks until the test ends. With five requests waiting on it, another old block, a submission, a new block, a receipt and an account must all succeed. A refusal at the queue's limit shows that the requests have arrived, so the test measures no time.

## What the first version missed

A client retries a read that times out, so one client and one bad segment filled all 18 threads. The last eight stalled reads now keep their client's turn. A thread for every queued read was rejected again, since reads that are merely busy also outlast 200 ms.

Ticket and balance proofs shared one thread, which also did their disk reads. They now have separate pools, and ticket proofs take turns only for the tree.

On a devnet, `strace` delayed each system call on one segment by 3 s. Four reads of it took 15 s, while the status, a proven account, another block and an account's history each took under 10 ms (dev profile, busy machine).

## Blocked or busy

With those rules, 26 stalled reads still delayed everybody, and one bad file could cause them all. The limit was low because elapsed time does not distinguish a read that waits from one that decodes. The kernel does: a thread that is not runnable and has used no CPU time for 40 ms now takes one of 512 permits. Any number could be exhausted by retries, so the 33rd read of one file is refused at once.

Three kinds of turns spanned a disk read. Large results are now checksummed before their turn, and a ticket proof loads its draw before its turn, so both then read from a cache. A balance proof takes its table out of the shared slot, and leaves its pool if it is blocked.

## Limits

Sixteen stalled files, or 512 stalled index queries, exhaust the permits; that is a failed disk. Eight stalled balance proofs delay the next, since each can hold 32 MB. A record that leaves the page cache between its two reads is read during its turn. Without `/proc`, the limit stays 26.

## Retention

With `--index-retention`, a change of partitions used to wait for all queries, so a stalled one blocked the index. Each query now keeps its own list of partitions. That alone is not enough: an expired keyspace is cleared for reuse, and the query would report that as damage. An expired partition is therefore hidden at once, and reused or deleted at the first change at which no list has it. Its successors wait too, which costs disk space during the stall, because a restart would otherwise find a gap and refill it.

The soak test then once reported an index growth of 10.8%. The first guess was an expired partition that a query had kept. Four reruns refuted it: they stayed at 1,920 kB, so the failing run had been too small midway, at 1,740 kB, and not too large at its end. fjall deletes a cleared keyspace's tables only when some memtable rotates. If the index had just flushed for a snapshot, nothing rotated, and the expired tables stayed for another partition. That depended on the speed of the snapshot. A new partition now always rotates its own memtable.
