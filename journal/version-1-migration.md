# Continuing a chain of version 1

## Problem

Version 2 changes the header, the state root, most records and many rules. A chain that `5491069` stored must
keep its chain ID and continue. Its nodes stop at different heights: in `fixtures/version-1`, one node has executed
block 55, and three have only prepared it.

The alternatives below were compared by reasoning, and only the chosen ones were built.

## Where the old rules live

| Option | Drawback |
| --- | --- |
| Branches on the version in the ledger and the membership | Both crates were rewritten for version 2. Each later edit could change an old state root. |
| A dependency on the old commit | It brings its own copy of the cryptography, and its state has private fields that the migration needs. |
| No old rules, only a converter of snapshots | The blocks after the snapshot cannot be replayed, and the prepared block cannot be finished. |
| A frozen copy, trimmed to decoding, replay and export | Chosen. About 4,600 lines, where the two crates had about 5,900 without their types. |

The copy lost proofs, events, the ceremony, the participant and all invariant checks; the dead-code lint found
the rest. Without those checks it cannot authenticate a peer's snapshot, so nodes at first offered none of version 1, which
[could deadlock the upgrade](lagging-validator-in-the-upgrade.md). They write a snapshot after the first block of version 2.

The fixture has no bond, exit or slashing, so the copy was also checked against two chains that the release's fault
runner wrote. It replayed `turnover` (131 blocks, every validator and group replaced) and `liars` (20 blocks, one
slashing) from genesis, and matched the parent state root in every header.

## When the state migrates

Migrating at start would be simplest, but nodes with different tips would compute different roots. The migration is
therefore part of the first block whose header says 2.

Until then a node still needs validators, groups and account keys. Making every reader handle both kinds of state
would have touched the API, the index, admission and sync. Instead the state holds a conversion of the old one, for
readers only, next to the old root. The first plan converted after every old block, which is linear in the ledger:
7.5 s for each block at the size below. The ledger is now converted at its first access.

Two details were found by reading the code:

- The conversion must keep qualified groups, although version 2 discards them. A remaining old block may activate
  one, and its members would have deleted its dealings by then.
- The release deletes blocks that it cannot decode. An operator who went back to it would lose every new block, so the
  first start raises the version in the directory's marker, which that release refuses.

The chain ID hashes the 15 old parameters. Filling the new ones from JSON defaults would have let a node serve a
genesis with other values under the true ID, so decoding overwrites them.

## Measurements

Development builds near `0450709`, on 32 shared cores with a load average of 60 to 200, without emulated delay. One run each.

| Run | Result |
| --- | --- |
| The release, 7 nodes, 1 s rounds, 2,000 tx/s, all killed at height 52. Two data directories deleted, then the new binary. | All voting after 6 s; the two fetched every old block. No peer was banned. |
| The 99,752 outcomes that clients had seen, asked of two nodes | All with the same status and height, and with a proof |
| 229 transactions without an outcome, sent again after about a minute | 136 applied and 93 expired |
| The first block of version 2, with 5 million accounts and 12 million items | 7.5 s |

## Limits

- A node that fetches old blocks copies the old state for each of them, because readers hold the previous one.
  Replay at start does not.
- The migration holds both ledgers in memory.
- The load checker has no model of version 1, so it refuses an upgraded chain.
