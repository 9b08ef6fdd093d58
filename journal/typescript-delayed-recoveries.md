# What the web clients do about delayed recoveries

Models that tested the ledger and reviewed the code showed that a delayed `RecoverAccount` or `SetRecoveryKey` reinstates a replaced key. The ledger does not order these operations, and only a new protocol version can change that.

The explorer and the example backend now replace the recovery key in the group of each recovery, so every earlier recovery fails with `recovery_key_required`. The explorer generates each account key, so it never returns to an old one, and it offers no removal of a recovery key.

The SDK still signs a recovery alone: it has no record of what was signed elsewhere, and cannot store the next recovery key for its caller. Its manual has the group, and the rules for removal and reuse. A visitor who registers an old recovery file again is not stopped.

A recovery in the explorer now needs a second file, and pays for the state of one more key.

`a recovery works in another browser and in the one that lost its key, and revokes earlier ones` in `web/explorer/test/market.test.ts` sends a recovery that was signed before the explorer's.
