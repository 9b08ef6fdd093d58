# False signatures in downloaded blocks

## Problem

No block ID covers the producers' signatures of lane batches. That was a documented limit, and a model testing peers confirmed it: an archive
that caught up from a faulty peer served 15 of 15 bodies with false signatures, also after a restart.

## Options

| Option | Verdict |
| --- | --- |
| Verify them, and ban the sender | A repair cannot, because an old term's producer has left the state. It would also ban correct nodes that have stored false ones. |
| Verify where possible, and store zeros elsewhere | Zeros must then be accepted, so a faulty peer still decides what an archive serves. |
| Zeros in every final block | Chosen. The commit certificate authenticates the batches, and no node reads these signatures afterwards. |

The store erases them when it writes a block, and when it reads one that an earlier release wrote. The encoding keeps its size, so released nodes and clients decode it.

## Cost

The guess that nothing used the signatures was wrong. The audit found a block's producers by trying every validator's key on them. It now reads
`term_started` from the nodes' logs, and its `crash` scenario passed with seed 1, with producers among the restarted nodes. Another program that did the same
needs that log too. Evidence of equivocation never came from final blocks.

## Evidence

`neither_stores_nor_serves_the_signatures_of_lane_batches` failed without the erasure at a read. With the tester's faulty peer, 0 of 15 bodies differ between two archives.
