# A delayed listing replaced a cancellation from TypeScript

A model that tested the clients signed a listing with the command line, and 2 s later cancelled it with a long-lived TypeScript client. The listing arrived afterwards, applied, and the item was sold. It also had a seller cosign a sale with the sequence number 2^53 - 1, which nothing displayed and no cancellation revoked.

## Cause

The height of the signer's state dominates the number, and the client used a cached state of up to 15 s.

## Fix

- A cancellation has the maximum, which the ledger clamps to its block. A group has only one number, so a cancellation beside a listing keeps the ordinary one.
- A listing reads the current state, and exceeds the last number of the chain. The SDK does not know where a wallet is stored, so that number is kept for each user or origin. One from more than a minute ahead is ignored, as after a restore of the chain.
- `describeBody` and `/sign` show the number, and the precheck predicts `stale_listing`.
- `signTransaction` refuses a listing of its account above the next height's range.

A signer contacts no node, and requiring a height would have broken every program that cosigns a sale. Without the option `height`, it bounds the height by the last verified block of its process and the rounds since. During a pause that bound is too generous, and a process without a client [needs the option](offline-listing-height.md). The bound is never used to choose a number.

## Cost and limits

A listing takes one more read and a small file write. A delayed cancellation can remove a later listing, and a final one can [fail an offline listing](offline-listing-after-a-cancellation.md). The ledger still accepts a number from the future, so other signers are not protected.

## Tests

`web/sdk/test/listings.test.ts`, and `a request that cannot be revoked, computed or verified is not offered` for the explorer. On a devnet with 5 s rounds, the original delayed listing now fails with `stale_listing`.
