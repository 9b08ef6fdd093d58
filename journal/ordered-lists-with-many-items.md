# An ordered list of draws with many item prizes never started

A model testing the clients passed 400 draws with 255 items each to TypeScript's `sendInOrder`. Every call used its 60 s for reading and signing, and sent nothing. One draw with 256 new items threw a `FormatError`.

| Cause | Fix |
| --- | --- |
| The list stated version 0 for each new item, which a single call omits. With the channel's, that made 257 preconditions. | Both use `omitInitialVersions`. The list keeps what it has read, so no version is read twice. |
| Signing computed the transaction's ID once for each item. | It does so once. |
| A window had up to 1,000 entries of any size. | It also ends at 8,192 items. |

The test is `sends many draws with 256 new items each in bounded windows, and states no initial version`.

Such a list takes one round for every 32 draws. A new item that moves between the read and the block now stops the list with `precondition_required` instead of `version_conflict`. A draw with 256 items that have all been listed or moved still cannot have a channel number, which is the ledger's limit.
