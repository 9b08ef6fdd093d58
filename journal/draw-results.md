# One result for all players of a draw

Two million players in a minute are 33,000 reads a second. Each `ticket-proof` request hashed the whole ticket list under one lock, and the explorer downloaded that list for every visitor.

| Option | Result |
| --- | --- |
| An answer for each account | No cache can share it, and leaves cannot prove an absence. |
| A tree of the winners, sorted by account | The smallest answer, but it changes the draw's record and all three implementations of the ledger. |
| The finished record, which names every winner | Chosen. All players share one URL, and an omitted winner breaks the Merkle path. |

The answer does not grow with the tickets, but does by about 36 bytes of JSON for each winner, of which there are at most 12,000. A node encodes and compresses it once for each height. It has its own URL, because an export needs a recent root from `/v1/history/draws`. A refusal has no proof, so clients then read the current state.

`ticket-proof` now keeps the trees of recent draws, with their purchases sorted by buyer.

Four layers of middleware replace seven, and three are boxed. axum clones everything below a layer for each request, which was my guess for the 8% that reads had lost. It gained nothing: 21,500 proven reads for each core before, and 20,800 after, in single runs of 3 s.

In one run of 8 s, one node on loopback answered 33,000 reads a second of a draw with 30,000 purchases, at a p99 of 594 ms and 0.61 core. The 1,000 tx/s beside them had a median of 3.4 s, and over 1% got no receipt. The cause is unknown; the generator schedules both loads in one task.
