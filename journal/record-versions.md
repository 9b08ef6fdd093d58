# Record versions replace signing times

## Problem

Versions 2 and 3 ordered listings, cancellations and recoveries by a sequence number that stated when they were signed. No signature proves that, so clients estimated it from clocks, heights and the timing of reads. A slow read and a slow clock look alike, and each fix for one broke the other. Eight known issues remained, beside about 1,200 lines of ordering code in the clients.

Two further losses were not listed. A cancelled listing at 1 coin applied once the item had left its owner and returned, since a transfer reset the number. A signed swap survived both a cancellation and a new listing.

## Options

An exhaustive model had two signers without shared memory, four signatures, reads of any age, any order of arrival, and one round trip of the item. It checked that nothing undoes a later write, that no listing follows its cancellation, and that a signer's own earlier listing never blocks it.

| Rule | States | Counterexample |
| --- | --- | --- |
| A counter | 222,172 | A listing for the next value applies after the cancellation. |
| An ordered nonce | 344,316 | The same, with two signers |
| An unconditional cancellation | 255,645 | A delayed one overrides later writes. |
| One accepted version | 236,665 | The listing arrives first, and its owner's next transaction fails. |
| A set of versions, reset by a transfer | 222,436 | The cancelled listing applies after the round trip. |
| **A set of versions** | 296,513 | None |

In the [chosen rule](../docs/spec/ordering.md), a listing's version is predictable, so that its signer can accept it. Every other version comes from the block's beacon, so that nobody can. No rule orders two signers that share nothing; one of them gets a conflict.

## Decisions

- **An appended extension, and no format 3.** A plain purchase, trade or transfer keeps its bytes. The price is that a plain transfer states no version unless its signer adds one, which the command line does.
- **A missing precondition fails with a receipt,** so a transaction that was signed before the upgrade gets a proven outcome at once.
- **The required set depends only on the body.** An item that a group mints is exempt if a reference names it, and not if the group guesses its ID. Clients can then refuse before they sign.
- **Channels are checked first.** A payment that is signed again after it applied would otherwise report its item's `version_conflict`, which reads as unpaid.
- **A client keeps its last three listings of an item, whatever their outcomes.** An item has a listing's version only while nothing has followed it, so accepting a resolved one is harmless. That needs no tracking of receipts.
- **A relaunch resets versions, and keeps channels.** Signatures cover the chain ID, so the reset is safe.

## A wrong first guess

The first draft recorded a listing when its body was built. Prepare A, prepare B, sign B, and sign A: B accepts A, and undoes the later signature. A listing is now recorded when it is signed or sent. The model could not show this, because it signs in one step.

A hostile party can still prepare such a pair. A version derived from the signatures would prevent that, but execution sees no signature, and a group's version would be unknown until its last party signs. Instead, a wallet remembers which versions it has accepted, and refuses to sign a listing with one of them. An SDK's caller checks that each accepted version is current or its own. A cancellation revokes both files in any case.

## Cost

A version takes 8 bytes in a packed row, and none while it is 0. These are increases of resident memory for 10 million items among 2 million accounts, tree included, in the optimized development profile:

| Items | Never traded | Half traded | 200 million, half traded (extrapolated) |
| --- | --- | --- | --- |
| With one of 1,000 names | 12.5 bytes each | 16.8 | 3.1 GiB |
| Editions, whose rows are not packed | 20.4 | 25.3 | 4.7 GiB |

Packing editions would save an estimated 4 bytes each. A block of 15,000 item transfers on the first table took 72, 78 and 72 ms under version 3, and 80, 88 and 67 ms under version 4 with half of the items traded. Each figure is the median of 20 blocks on a busy machine, so the difference is within the noise.

## What remains

A pending recovery overrides a later `ChangeKey`. If a key change replaced the recovery version, a thief of the key could block every recovery, and the ledger cannot tell the thief from the owner.
