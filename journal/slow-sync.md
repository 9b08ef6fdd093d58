# Leases, and the choice between blocks and a snapshot

## Leases

A server kept the two oldest replaced snapshots that were still requested. Two flooders could hold both, and every download that outlasted two snapshot intervals then started again for ever.

| Option | Result |
| --- | --- |
| Prefer the newest | The flooders request each new snapshot, and evict the correct node's |
| One lease for each peer, or renewal only by progress | A flooder that reads slowly is indistinguishable from a correct node, and there can be 3,000 |
| Offer the leased snapshots too | Flooders make each server hold different ones, so no offer is corroborated |
| Reuse verified chunks in the next snapshot | Under load nearly every chunk changes |
| Leases that the height alone reserves | Chosen. No request can take one away. |

The lengths are 4, 16 and 64 intervals. A lease of one length ends at a multiple of that length, so a node that restarts there reaches a multiple of the next length within three attempts. The node does not know its peers' interval, so it only prefers the offered height with more factors of 2, and only after a failure: otherwise it would often replay one more interval of blocks. The cost is three more snapshots on disk in the worst case.

## Blocks or a snapshot

The rule was 64 heights. With the reference state, that downloads 209 MB to skip 64 empty blocks, and replays 63 full blocks, 1.3 GB, to avoid it. An offer now carries an estimate from the sizes of 16 segment files; the exact sum would cost an archive one `stat` for each 32 heights of the chain.

A first version extrapolated over pruned blocks. One liar that claimed to retain them could then have trickled blocks to a node for thousands of heights, so a pruned range counts as the snapshot's size. The overhead of 64 KiB for each block is a guess, which keeps the old rule for states below 4 MiB.

## History records

A record holds the frontier of all earlier entries, so the next record authenticates it, and the state's window ends that chain. Recomputing one locally would need the group keys of its height, which have left the state.

## Runs on 8 Mbit/s

Both used `scripts/measure-slow-sync.sh` with a release build of the change that added it, 2 s rounds and 1,000 tx/s, on four shared cores. A first attempt with 1 s rounds, beside two other runs, overloaded those cores and was abandoned.

| Run | Result |
| --- | --- |
| Two correct archives, snapshots every 18 heights, flooders from the start | The download of height 90, which has no reserved lease, was discarded after 73 of 192 chunks. The flooders probably held both shared leases, since the servers still retained height 33. Blocks from the archives then took 25 s; 135 s in all. |
| No archive, snapshots every 36 heights, flooders from just before the observer | Download 216 s, which is 93% of the link and outlasted the snapshot's replacement; verification 23 s; catch-up 29 s; 274 s in all |

The first run shows the cost of distrusting blocks that most peers have pruned: they were a tenth of the snapshot's size. A restart that ends on a reserved lease is tested only in components.

At `a601f89`, with 3,000 tx/s and no archive, the download of 206 MB took 221 s, the verification 4 s, and the whole sync 319 s.
