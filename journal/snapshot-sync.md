# Snapshot sync

## Problem

A validator keeps 128 blocks, so a node with an empty or old disk needs a state, not a history. The target is 120 s from an empty disk to voting, while 30% of the peers lie or stall. Nothing on the chain commits to the bytes of a snapshot.

## Options

The comparisons are reasoning.

| Question | Option | Result |
| --- | --- | --- |
| What proves the state? | The group's state certificate | Needs the group keys of that height, and trusts a sample of the validators |
| | The header and commit certificate of block `S+1` | Chosen: needs only the validator set, and also covers the receipt root and the certificate of `S` |
| What proves a chunk? | A manifest hash in a header | Finds a lie at the first chunk, but makes the file format and the snapshot interval consensus rules |
| | A Merkle range proof for each chunk | Same benefit, with a proof format for each of seven tables |
| | The manifest that a random sample agrees on, and one check of the whole | Chosen: a lie costs one download and bans everybody who told it |
| When is a snapshot needed? | When peers say that the next block is pruned | One liar who claims to retain it blocks the node |
| | Also after 10 s without a block, or 64 heights behind | Chosen |
| Who is asked? | The peers that claim to be ahead | Liars choose themselves |
| | A random sample of 24 | Chosen |
| When is the old ledger freed? | Before the new one is loaded | Halves the peak memory, but a false snapshot then destroys a valid state |
| | After verification | Chosen |

Block catch-up keeps running during a download, and whichever reaches `S` first wins. That spends bandwidth twice, but no fault in snapshot sync can stall a node that has a source of blocks.

## Order of installation

Recovery prefers a base that the block log connects to. `HeightLog::clear` removes the newest segment first, so "publish, then clear" could restart a node below its old tip. The installation therefore removes the old snapshots, prunes from the front, and clears only the last segment. `tests/chain/transfer.rs` restarts after each of the six writes.

## Bug found by the simulation

The first rule downloaded any best offer that was 64 heights ahead. `installs_snapshot_when_faults_are_mixed`, seed 0, downloaded heights 240, 241 and 241: after the installation at 240, only liars offered a snapshot above the tip. That run was the stall rule, which is intended, since the simulation delivers no blocks. It showed that the distance rule had the same opening during the replay after an installation, when blocks do arrive. That rule now needs a corroborated offer; `ignores_distant_minority_offer_while_blocks_arrive` covers it.

## Measurements

Release build, 32 shared AMD EPYC vCPUs (load average 33 to 125), every process at `nice 15`. Default snapshot interval and retention; nodes 0 and 1 are archives. The build preceded the fix above and the `parent_state_signature` header field.

```sh
dervanta devnet --nodes 10 --accounts 2000000 --items 5000000 --wan
dervanta bench --devnet devnet/devnet.json --rate 3000 --duration 13m
```

Each run kills one non-archive node, deletes its data directory, and measures from the start of the process until `/v1/status` has `synced` and `voting`.

| Chain height | Reached the snapshot's height first | Time | Peak memory |
| --- | --- | --- | --- |
| 123 | blocks, while the snapshot was being verified | 18.2 s | 781 MiB |
| 170 | blocks, during the download | 23.5 s | 431 MiB |
| 205 | blocks, during the download | 23.2 s | 436 MiB |
| 241 | the snapshot of 240 | 18.6 s | 786 MiB, then 479 MiB |

The first three runs were meant to measure snapshot sync. They did not: the chain was short, its first 50 or so blocks were empty, and nothing is pruned before the second snapshot. Only the last run installed one:

| Step | Time |
| --- | --- |
| Load genesis | about 2 s |
| Survey | 0.9 s |
| Download 209 MB from 9 peers, 7 of them not archives | 7.6 s |
| Verify and install | 2.4 s |
| Catch up and finalize the restart fence | 5.5 s |

That run is the best case, one height after a snapshot. The second and third runs replayed the 50 and 85 blocks after height 120, at about 15,000 transactions each, in 7.4 s and 9.2 s. The worst case of 120 blocks would thus add 13 to 18 s; that is an estimate.

Across all four runs the bench finalized 157 of 157 blocks in view 0, with a p99 latency of 6.2 s and no violation, and no peer was banned.

Lying and stalling peers are tested only in the simulation, not on sockets.
