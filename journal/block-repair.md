# Block repair

The protocol of this entry has been replaced by that of [block-download.md](block-download.md).

## Problem

`client_and_empty_node_verify_from_genesis_after_complete_replacement` failed once in CI after 154 s. Its last step
damages block 1 on an archive node and waits 120 s for the repair. Of that node's four peers, one holds the block, two
have pruned it, and its seed is dead.

The failure did not recur in 110 runs, 32 at a time on 32 cores, but their durations showed the cause: 33.6 s plus a
multiple of 10 s, up to 147 s. That is the timeout of a block request.

The first guess was the dead seed alone: each request went to a fresh random peer, so it could be drawn again and again.
That predicts no timeout in half of the runs, and only 35% had none. A log of the requests showed two more defects.

- **The node asked itself.** The fetcher kept the ID that the node had at its start. A node that was bonded while it
  ran therefore took its own validator ID for a peer's, and waited 10 s for it. A survey could sample it too.
- **The last damaged block was downloaded twice.** The poll that returns a repair read the damaged heights before it.

With two silent choices for one good one, 12 timeouts in a row have a probability of (2/3)^12, or 0.8%.

## Options

| Option | Result |
| --- | --- |
| Exclude a silent peer for 30 s, as a download does | Not built. Three silent peers suffice for the first to return, so the time has no bound. |
| Ask another peer after 2 s, and keep both requests open | Not built. By estimate it triples the speed of a search with 30% crashed, but it can download a 7 MiB block twice, and no vote waits for a repair. |
| **Ask no peer twice in a pass** | A pass costs 10 s for each silent peer and 0.5 s for each that lacks the block. |

The fetcher now also gets its ID with each poll, and does not request a block whose repair is pending.

## Result

The test is unchanged. The three changes were measured only together.

| | Runs | Shortest | Median | Longest | Over 45.5 s |
| --- | --- | --- | --- | --- | --- |
| Before (`d9dbc0b`) | 110 | 33.6 s | 44.6 s | 147.3 s | 50 |
| After | 96 | 33.6 s | 43.6 s | 44.8 s | 0 |

The earlier series was stopped with runs in progress, so it omits some slow ones.

## Limits

A search is still slow where few peers hold the block. With 1% archives and 30% crashed it takes about 6 minutes on
average, by computation.

The fix was believed to bound every search by one pass. A review reproduced two exceptions in the sync simulation.

- **The peer that delivered last is asked before the next search's pass.** If it has crashed, it can cost a second timeout:
  54 of 200 seeds with four peers.
- **All heights share a pass.** A holder that is asked for a height that it lacks is skipped until the next pass. The table
  has the simulated mean and maximum of 256 seeds, with one silent peer, two pruned ones and one holder. No peer holds a
  height below 100.

| Damaged heights | With passes | Without |
| --- | --- | --- |
| 100 | 7 s, 14 s | 12 s, 140 s |
| 5, 100 | 17 s, 104 s | 21 s, 160 s |
| 3, 4, 5, 100 | 37 s, 235 s | 39 s, 224 s |
| 5, 100, 101, 102 | 30 s, 145 s | 27 s, 161 s |

Both remain, since no vote waits for a repair. Two remedies for the second were considered and not built. A pass for each
height lets a silent peer cost one timeout for each height, also when one peer holds them all. Changing the height only after
a whole pass lets an unavailable height block the others for about 9 hours, with 10,000 validators and 30% crashed.
