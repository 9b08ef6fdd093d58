# One result for all players of a draw

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

Two million players in a minute are 33,000 reads a second. Each `ticket-proof` request hashed the whole ticket list under one lock, and the explorer downloaded that list for every visitor.

| Option | Result |
| --- | --- |
| An answer for each account | No cache can share it, and leaves cannot prove an absence. |
| A tree of the winners, sorted by account | The smallest answer, but it changes the draw's record and all three implementations of the ledger. |
| The finished record, which names every winner | Chosen. All players share one URL, and an omitted winner breaks the Merkle path. |

The answer does not grow with the tickets, but does by about 36 bytes of JSON for each winner, of which there are at most 12,000. A node encodes and compresses it once for each height. It has its own URL, because an export needs a recent root from `/v1/history/draws`. A refusal has no proof, so clients then read the current state.

`ticket-proof` now keeps the trees of recent draws, with their purchases sorted by buyer.

## Purchases beside the reads

At `ead51da3`, one node on loopback answered 33,000 reads a second at a p99 of 594 ms and 0.61 core, and the 1,000 tx/s beside them had a median of 3.4 s. The generator scheduled both loads in one task, and ran them on one runtime. Readers now have their own.

Two further causes were found by reading. Results shared the uplink's queue with receipts, so a node refused purchases before any read; it now refuses results at a fifth of that delay. Requests before the settlement each took a turn at a thread; that refusal is now computed once for each height too.

Merging seven layers of middleware into four gained nothing, at 21,500 and 20,800 proven reads for each core, and was dropped. It is in `ead51da3`.

The next runs emulate 16 nodes and 8 load machines with the real network's delays, on one idle machine of 32 cores without AVX-512 IFMA. They offer 3,000 tx/s, and then 33,000 reads a second for 14 s. The builds have no LTO. The three changes above were not separated.

| Build | Reads' p99, ms | Purchases' p99 before, ms | During the reads, ms |
| --- | --- | --- | --- |
| `6e7c374a` | 2,000; 370; 340 | 1,296; 1,288; 1,282 | 1,962; 1,463; 1,656 |
| `f70d3d55`, before its rebase | 445; 334; 434 | 1,275; 1,317; 1,307 | 1,983; 1,847; 1,591 |

Every read was verified. **The purchases' p99 rises by 14 to 56%, and the target is 10%.** Each node answered 2,060 reads a second for 0.2 core, where one of 200 would answer 167. The readers took 8.5 cores of the same machine, so contention is the probable cause, but no run isolated it.
