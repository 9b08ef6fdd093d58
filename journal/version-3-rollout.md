# How chains get version 3

## New chains

A model reviewing the code warned of a dilemma. Released clients refuse a genesis of version 3, but a genesis of version 2 would leave each new chain with the bugs until its validators signal and three days pass.

The header and the rules need not have one number. The header stays at 2, which names its format, and the genesis membership holds version 3. Released clients thus accept a new chain, and a released node cannot execute its first block.
The chain ID covers that state, so `genesis verify` [tries each version](genesis-of-an-earlier-release.md).

The first attempt left the tip at version 2 until block 1. Every new chain then wrote a snapshot at height 1, as after an upgrade, which a recovery test noticed. The tip of genesis now has the state's version.

## Running chains

No node signals by default. A signal cannot be withdrawn, so a default would turn a rolling update into an upgrade that stops the remaining old nodes, and would rule out a rollback. A validator warns at each start until it has signalled.

The ledger's snapshot keeps format 2 until an account has a key history, so both releases exchange snapshots until the activation.

## Evidence

CI upgrades a devnet that `d33159a` wrote. A model also ran four real processes from that release, under the load of 12 loops of its CLI:

- It replaced three nodes, and killed two of them one block before the activation. The old node exited there, and returned by a snapshot 80 blocks later.
- It then killed all nodes, and deleted one archive's snapshots, so that it replayed both versions.
- All 1,589 transfers were applied once, the nodes agreed, and none banned a peer. The released CLI recovered an account and listed an item, and its delayed recovery and its change back failed.

The same run passed from `5491069`, with a validator that lagged at both upgrades. Such a chain has a notice period of 51,840 heights, so that run used a build whose migration set 30. The 504 transfers added 504 coins; 12 of them had ended as `unknown`.

The audit's `slashing` scenario passed on version 3, with 7,445 executed transactions. Its other scenarios were not run.

The scripts that reproduce delayed key operations now stop where the CLI refuses the second change, or the proposal from the future. In copies that skip those checks, the ledger failed each delayed transaction.
