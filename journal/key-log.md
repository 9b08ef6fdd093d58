# Following group keys

This is the design of protocol version 1. Key paths replaced its key updates; see [roots-of-trust.md](roots-of-trust.md).

## Problem

Every group retires within its lifetime. A client that holds only the chain ID, and a node that holds
only genesis, must still verify certificates, beacons and snapshots. Any node must be able to serve
the proof, also one that started from a snapshot, so the proof is in the replicated state.

The options below are reasoning, except where a measurement is stated.

## What an update proves

| Option | Result |
| --- | --- |
| The state commits to the set of active keys, and an update is the difference between two logged sets | A header may omit the parent's signature, so the update can be several blocks late. It then does not tell at which height a key changed, and a beacon in the gap cannot be tied to the selected group. A group that was activated and retired within a gap is invisible. |
| The state commits to a hash chain of changes, each with its height | Chosen. One certificate authenticates any number of changes. An omitted change breaks the chain. Older changes are verifiable backwards from a checkpoint without a signature. A block that changes no key hashes no key. |

## A hole: the log could get stuck

The first rule appended an update when a header carried the parent's signature and the signer was in
the last logged set. Counterexample with 4 validators and 8 groups:

1. One validator exits, so all 8 groups reach the departure limit.
2. Block `c` activates their replacements and retires all 8. An old group certifies state `c`.
3. The proposer of `c+1` omits that signature, which is valid.
4. Every later state is certified by a group outside the logged set. No update is ever appended.

| Option | Result |
| --- | --- |
| Require the signature in the header after a change | Finality would wait for a state certificate, which it never does otherwise. |
| Accept a late certificate of `c` | Members stop sending shares when they move on, so it may not exist. |
| The last logged group does not retire | Tried first. The log advances only when that group is selected. Measured over 1,500 heights with 8 groups, a lifetime of 20 heights and half of the signatures omitted (one seed): an update followed its first change by 6.4 heights on average, and by 84 at most. |
| The minimum group count applies to the logged groups | Chosen. At least about a quarter of the active groups can then extend the log. The same run: 2.4 heights on average, and 26 at most. If no signature is omitted, a retirement is at most one block late. |

The cost: an unfit group stays selectable until the log advances, so exits count only logged groups.
Clients cannot verify the states that unlogged groups certify meanwhile.

The log lags the state by one block. The API therefore appends the current certified state as a
provisional update; otherwise clients would fail for one round after every change.

## The age of genesis

A test network has a fixed genesis timestamp and a recent block 1, so the timestamp does not date the
genesis keys. They are dated by the first state that they verify, and never verify a height beyond the
evidence period. A holder of a genesis group's key can forge a short chain with recent timestamps for a
client that has no checkpoint and reaches no correct node first. No rule on the client can exclude that
while launch times are unknown.

## Anchoring a snapshot

| Option | Result |
| --- | --- |
| A chain of validator set changes | A second log, with a 10,000-signer certificate for each epoch. |
| The state certificate in block `S+1` | One proposer's omission makes the snapshot unusable. |
| The headers after the anchor, up to the first with a state certificate | Chosen. All 8 omit it with probability 0.3^8 if 30% do. |

The former rule verified every certificate against the local set. With a changed set it would have
banned correct peers for `invalid snapshot anchor` and `invalid final block`.

A repaired block takes its commit certificate from its stored child. The peer's own certificate cannot
be checked for an old epoch, and serving a false one would get this node banned.

## Measurements

One run of 4 validators on loopback, with 8 groups, a lifetime of 40 heights, 400 ms rounds and the dev
profile: none of 121 headers omitted the signature, and the log had 24 updates in 42 KB of JSON. `bench`
checked 4,361 answers during those rotations and found no violation.
