# A store that holds only verified blocks

## Problem

A node with an expired tip executed and stored blocks on the signatures of validators whose bonds might have unlocked, and learned only at a checkpoint's height whether they were true. Seven marker files recorded which heights to hide from clients, peers and the index, through every crash, repair and snapshot. Each fix added a case, and five known issues remained. In two of them a node served forged blocks as final.

The cause is that the node inferred, from what was left on its disk, which chain each record came from. Damage can erase exactly that evidence.

## Options

| Option | Verdict |
| --- | --- |
| Keep the ranges, in one manifest | Removes the crash windows between files, but not the inference. |
| Execute into a staging directory, and promote it at the checkpoint | Needs a second store and state, and a forger can make a node execute without end. |
| Only snapshots above an expired tip | A paused chain may have none above the tip, and an index would get a gap each time. |
| Fetch headers from the checkpoint down, then execute forward | Needs 32 bytes for each missing height, and a whole descent before the first block. A restart repeats it. |
| **Prove each next block under the checkpoint's history root** | Chosen. It holds at most 128 IDs, starts at once, and has no durable state. |

The last option needs peers to prove any old height under any root, which [their leaves](history-leaves.md) allow. It runs beside the snapshot download, so the existing choice between blocks and a snapshot did not change.

## Decisions

- **A pruning node keeps its blocks across a snapshot sync, and backfills the gap.** It used to delete them. With hours of retention, a rolling restart during an outage of the archives would then have erased every copy. It does not recompute the gap's results, because that takes a second state on a validator, so its `oldest_height` stays above the snapshot.
- **Backfill writes batches of up to 16 blocks, beside the executor.** A descending repair copied its segment for each block, under the executor's lock. That is about 16 times the bytes, which only archives used to pay. A batch cuts it to about 1.5 times, and no append waits for the copy. Both factors are computed.
- **A checkpoint below the tip is only a cross-check.** The store is verified without it, so the node runs until the leaf arrives instead of suspending itself. That removed `verified-checkpoints` and the local key path proof. A pinned block at a pruned height still refuses the start, because a leaf hash does not reveal a block ID.
- **Expiry is checked when a message arrives, and not again in the executor.** A certificate that arrived while the tip was unexpired was signed under locked bonds. A refusal in the executor would leave the replica waiting for a block that it has handed over.
- **The index does not move to `import/`.** It serves only its last run of partitions, and only while its last block is the chain's. It quarantines a run that differs.
- **A suspended node names no consensus step.** It sees no beacon or vote, and each rule that guessed the step from peers' flags had a counterexample.

## A rule that was rejected

Bonds unlock by height as well as by time. A trusted checkpoint of height `H` at time `T` therefore shows that the bonds of a tip `h` are locked while `(H - h)` rounds plus the time since `T` stay within the evidence period. That would replace block proofs after any pause. But it accepts blocks on signatures alone where a hash proof exists, and does not help a tip that is further behind. It remains only for a confirmed checkpoint of protocol version 1, which commits to no history.

## The upgrade

Earlier releases may have stored forgeries, so the upgrade links every record to a trusted block once, and moves the rest to `import/`. It first refuses if the newest block would move: otherwise one outdated checkpoint, given to every validator, would roll back the whole chain.

It accepts the stored descendants of an unexpired checkpoint without checking their certificates again, since the earlier release did so when it executed them. The exception is a forged snapshot whose 32 history entries include that very checkpoint. That needs a node that was already following forgers within those 32 rounds. Pinning the node's last block excludes it. [A later fix](upgrade-kept-a-forged-snapshot.md) removed this exception.

## Evidence

The tests in `sync/tests/catch_up.rs` run three real sync services, of which one follows forgers who hold every key. `former_records.rs` covers the upgrade, with a power loss at each of its writes. The time of an upgrade of a large archive has not been measured; it reads and hashes every record once, on one thread.
