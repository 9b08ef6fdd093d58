# Downloading blocks and snapshots

The release of format version 1 had two protocols for final blocks, one for catch-up and one for repair, and a third
scheduler for snapshot chunks. All moved whole objects from one peer under a fixed timeout.

- A block of version 2 has up to 20 MiB. A message has 8 MiB, and a long lossy link carries about 250 kB/s.
- On 8 Mbit/s, 24 open chunk requests need 24 s, and the timeout was 10 s. Every source was dropped, and the verified
  chunks with them.
- Block requests had a rate in requests, not bytes. Guests were served last, so two flooding validators starved them.

## Parts

| Unit | Assessment |
| --- | --- |
| Byte ranges of the stored block | Nothing is verifiable before the end, and a false range names no culprit. |
| A Merkle root of ranges in the header | It changes the header, and makes every validator hash each block again. |
| One request for each batch | 200 requests for an ordinary block |
| **Runs of batches up to 64 KiB, after an outline** | Chosen, and the only one built. The lanes' hash chains already commit to every batch. The outline costs a round trip, which 16 heights in flight hide. |

Each source reads a whole block to serve a fraction of it. It therefore splits the stored bytes without decoding any
entry, caches them for 10 s, and charges the read to the requester.

## One scheduler

A timeout only permits a second request; the first stays valid. A peer's rank is one number, its last latency plus a
timeout for each failure. A rank by failure count first was dropped on paper: one peer that always answers just in
time would beat every correct peer that had failed once.

The first window rule added one request for each fast answer and removed one for each slow answer. A whole window of
slow answers then emptied it: 12 blocks on 8 Mbit/s took 17.3 s. Shrinking only toward the window that Little's law
gives took 15.3 s.

Simulated, with 30 peers, 250 kB/s and 200 ms on each link, and no TCP (`cargo test -p dervanta-transfer -- --nocapture`):

| Case | Seconds | Bytes received ÷ blocks |
| --- | --- | --- |
| One block of 20 MiB; one link would need 84 s | 5.3 | 1.00 |
| 12 blocks of 1.2 MB, three seeds | 4.3 to 4.4 | 1.00 |
| The same, 30% silent | 5.1 to 7.1 | 1.00 |
| 30% answer after 2.7 s | 5.1 to 7.4 | 1.04 |
| 30% send false parts or outlines | 4.5 to 5.0 | 1.04 |
| Downlinks of 8, 1 and 0.24 Mbit/s | 15.3; 119; 497 | 1.00 |
| 20 blocks from three peers; with a fourth that takes 2.7 s | 9.7; 11.0 | 1.02 |

One run on emulated packets: 16 processes of a debug build, 5 s rounds, 3,000 tx/s offered, and three nodes restarted
after 60 s. Each fetched and executed 13 blocks of about 10,000 transactions in 5.5 to 5.8 s, and voted after 8.6 to 8.7 s.
The machine had a load average above 120 on 32 cores, and clients' latency had collapsed before any fault. The run
therefore says nothing about that latency. A block's commit took 737 ms at the median before the restart and 686 ms after.

## Serving

Round robin among 3,000 flooding validators would give a newcomer its turn after ten minutes. The peer with the least
recent cost goes first instead, which favours a node that spreads its download over many servers. A guest's key is
free, so a new guest starts behind those that wait.

## Slow snapshots

Servers replace a snapshot after two intervals. Reusing equal chunks in the next one was not built: the first section
varies in length, which shifts all the others. A server instead keeps the removed file open while it is requested, and
defers pruning. Flooders can hold such a lease as well, so it is bounded by the size of the blocks that it retains.

The downloader must then stay with a manifest that nobody offers any more, without being trapped by a slow liar. The
first rule required a majority in three surveys. It passed the simulation and failed on processes: offers wait behind
chunks in the same queue, so the surveys did not complete. A third of all validators now confirms too, inconclusive
surveys reset nothing, and the simulation queues offers behind chunks.

One run each: 4 nodes on a loopback limited to 8 Mbit/s, no load, and a snapshot of 47 MB that is replaced every 20 s.

| Rule | Empty disk to `synced` |
| --- | --- |
| Three surveys | 108 s; the first download was replaced after 54 s |
| The final one | 55 s |

When an archive served the empty blocks as well, the snapshot took the link and slowed them to about one a second,
although they would have been far cheaper. The choice between blocks and a snapshot still counts heights, not bytes.

The 4 GiB limit had bounded the disk space of a false manifest. Pausing there unless the last survey corroborates the
offer failed its test: 3 liars of 10 are often over a third of those that answer in time. All surveys now count together.

## A block that is decided while it is being fetched

Catch-up and repair share one protocol. A replica also fetches the header and batches of a *notarized* block, which has no commit
certificate yet, and it continues that fetch once the block is decided. That looked like a second protocol for final blocks, so
two variants of `fetch_blocks` at `81ba5ac` stopped it at the decision. The second also dropped catch-up's wait of two network delays.

Simulated receipt times in ms (mean / p99 / max), with `study latency --heights 40`, 100 validators and one seed:

| 30% of the validators | The fetch continues | Only catch-up | Only catch-up, without the wait |
| --- | --- | --- | --- |
| Correct | 3,311 / 5,794 / 6,029 | The same | The same |
| Crashed | 3,761 / 6,496 / 6,880 | The same | The same |
| `withhold-batches` | 3,312 / 5,795 / 6,138 | The same | 3,322 / 5,801 / 6,076 |
| `censor,withhold,drop-relay` | 4,988 / 9,639 / 11,201 | 5,018 / 9,899 / 11,965 | 4,994 / 9,764 / 11,579 |

Catch-up can start only after a peer has executed the block. Both variants were slower under the last attack, and neither removed a
message or a line, because undecided blocks need that fetch anyway. It stays.
