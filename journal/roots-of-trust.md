# Roots of trust

## Problem

Release `5491069` judged a key's age by values that the answer supplied. A review reproduced four results:

- The genesis keys were dated by the first state that they verified. A retired genesis group signed a state with a current
  timestamp, and 20 of 20 clients accepted it a year after genesis.
- Offline verification ran at time 0, so the same key forged a draw proof even for a verifier with a current checkpoint.
- A syncing node walked the key changes backwards from its checkpoint, and then accepted a signature by a key that it found there.
- True draws and beacons failed like forgeries once the key log had been pruned.

The common mistake was to use an old signature as evidence of an old fact. Now signatures prove only states at or after the root of
trust, and hashes prove everything before it ([history-accumulator.md](history-accumulator.md)). This replaces "The age of genesis"
and "Anchoring a snapshot" in [key-log.md](key-log.md), and "Root of trust" in [draw-proofs.md](draw-proofs.md).

The options below were reasoned about, and only the chosen ones were built.

## What a checkpoint holds

| Option | Result |
| --- | --- |
| Every group key, as before | 45 KB of JSON at 200 groups. Nobody pastes that. |
| Height and block ID | Opening it takes that block's header and summary. A pruning node has them for minutes, and a checkpoint lasts a week. |
| Height, timestamp and a hash of the keys | Any node opens it from the key log. But it pins no chain: beacons and dealings do not depend on a block's content, so old validators can replay them into a fork with the same keys. It also cannot anchor a file offline. |
| Those, and a hash of the history root | Chosen: about 150 characters. |

The first version compared the bare history hash. The port to TypeScript found that nothing then bound it to a chain, so a test chain's
checkpoint anchored a proof that named another chain. The hash now covers the chain ID.

The keys of a height are those that are active before or after its block. With only the latter, a client whose checkpoint is a block that
retires its own signer could not verify that very state. That would be about one command in 40 on a test network, and permanent in a pause.

Each key ages from the block that proved it, not from the newest verified state. Otherwise a group could renew its own trust for ever.

## Skipping key changes

| Option | Cost of 6 days (2,400 changes) |
| --- | --- |
| One certificate for each change, as before | 2,400 pairing equations; 112 s in TypeScript |
| Few certificates, with the hash chain of changes between them | About 14 pairings, but still all 4,800 keys: over 1 MB of JSON |
| A Merkle root of the keys in each state, and one leaf for each step (chosen) | Measured: 14 steps and 29,760 encoded bytes, in one request |

The key log did not have to change: it already held a certificate by a random active group after each change, and the node picks the
latest one that a known key signed. The first search rebuilt the keys of each step backwards from the tip, and took 8.1 ms for that
path in the test profile. Carrying the keys forward takes 4.9 ms (one run each, on a shared machine).

The second review finding: every state has a true certificate, so a faulty node could serve one step of one height for each request, and
keep a read until its timeout. A client now stays with a node only while a response advances 64 eighths of a group lifetime.

States of version 1 have no root of keys. A step for them opens the hash chain instead. Without it, the upgrade would have locked out every
client whose genesis keys or checkpoint file were still valid.

## Sources

The order is: configured, stored, genesis, URL. "The highest wins" was the first plan. One false or foreign stored checkpoint would then
have overridden every later option. A testnet reuses its chain ID and has a constant genesis timestamp, so its clients store nothing and
always use a URL.

For a pause beyond the evidence period, a node flag would stay in the service file for ever. A flag with a timestamp expires by itself, but
invites `$(date)`. A command writes the checkpoint with the time of the confirmation, and the keys age from that time.

## The syncing node

An anchor's commit certificate had the same fault as its state certificate: the node's own validator set can be a year old too. It now
counts only while the local tip has not expired. Descendant headers are gone, because their signer may have retired before the checkpoint.

Checking the history at the checkpoint's height is not enough. Unbonded validators can sign a short chain with current timestamps, which
never reaches that height, and the node would report itself synced. It therefore also stops at a lower block with a later timestamp.

## A wrong guess in the test

The real-process test lets the genesis keys run a second chain, and expects an empty node to refuse its snapshots until a false
confirmation. The node also refused after the confirmation: the second chain had outlived its own key log, so the first refusal had
proven nothing. The test now pauses that chain first.
