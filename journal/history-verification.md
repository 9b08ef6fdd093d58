# Verifying a store without a node

## Problem

A regulator could check a store only by running a new archive on it. That is sequential, and relies on certificates instead of checking transactions' signatures. A store was not complete by itself either: it lacked the genesis, and the last 1 to 64 heights of a chain that had stopped.

## Options

These are compared by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Trust in a snapshot | None, until the previous range ends with the same block ID and state root | A path to the checkpoint for each snapshot. A chain ID alone has no history root. |
| The genesis | Publishers copy its three state files | A required `--genesis`. The store would not suffice. |
| The end of a stopped chain | A partial segment after a pause of two minutes | A manual step in the relaunch. The new genesis commits only to the old chain's last height, so a forgotten step would leave the whole old store without a root of trust. |
| A checkpoint above the store | An endpoint proves the store's last block; without one, exit 11 | Trusting certificates of any age. Unbonded validators can sign a second history. |
| A placeholder certificate | The child's `parent_certificate`, or a checkpoint | Accepting it. The last block would then be unproven. |
| Resumption | Finished ranges, in a file that a verdict deletes | Keeping the file. A second run would miss later damage. Storing states would cost gigabytes. |

A failed request is exit 1 and not 5, since it is no evidence against a record.

## Wrong guesses

- I expected every byte of a block to be under its ID or its certificate. A test that flips bytes under valid checksums passed one through: the producers' signatures, which nodes replace with zeros. The verifier now requires the zeros.
- I expected the first release's checkpoint to anchor its archive. It commits only to group keys, so such a store needs a block ID.

## Limits

A range executes before the previous one has confirmed its snapshot. A forged state that breaks an invariant of the ledger can therefore abort the process before it names a height. It cannot yield exit 0.
