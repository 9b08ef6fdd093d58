# Transaction format and replay protection

## Problem

Every validator receives every transaction, so each byte costs 15 kB in a block of 15,000. A busy account
sends many transactions at once through different nodes, and some are lost. A client needs a definite
outcome for each one. The initial estimate was 76 bytes.

## Options

`crates/ledger/examples/measure` encodes one block of the 60/30/10 mix with each choice of header fields,
over 2 million accounts, 5 million items and about 1,200 draws, at height 1,000,000. Every size includes
the 64-byte signature and excludes the 1-byte `Entry` tag. The sizes are measured; only option 1 was
built, and the assessments are reasoning.

| Option | Mean bytes | Assessment |
|---|---|---|
| 1. Account index, varint expiry, random varint `u32` salt | 80.0 | 79.0 at height 1,000 and 81.0 at height 10,000,000. |
| 1 with a salt below 2^14 | 77.1 | Same format; the sender counts its salts. |
| 1 with salt 0 | 76.1 | Same format; enough unless the sender repeats an operation with the same expiry. |
| 2. Fixed 4-byte salt | 79.1 | Saves 0.9 bytes on a random salt, and loses 3 on a small one. |
| 3. Expiry truncated to 1 byte | 78.0 | The ID must still cover the full expiry, so decoding needs a height. A batch would have different IDs and signature results at different heights, and could not be verified once for all of them. |
| 4. Nonce (value 1,000), no expiry | 74.1 | Needs 8 bytes for each account (16 MB) instead of the replay set (29 MB). One lost transaction blocks the account's later ones, and a pending transaction never expires. |
| 5. Nonce and expiry | 77.1 | Expires, but an expired transaction leaves a gap that blocks the later ones. |
| 6. Public key as the sender | 109.0 | Also needs an index from key to account. |

## Decision

Option 1. Truncation saves 2.5% and nonces 7%, and neither is worth its consequence above. The 76-byte
estimate holds only with a 1-byte salt: it was 4 bytes low for a random one, which is 5 bytes as a varint.
At 80 bytes, a 4 MiB block holds about 52,000 transactions.

The ID excludes the signature, so a second valid signature on the same body is a duplicate. A failed
transaction enters the replay set too. Otherwise a proposer could include it again to collect its fee, or
after the state has changed so that it applies.

## Format 2

Format 1 had no maximum fee and no room to grow, and two of its choices gave wrong results. Signers started a 21-bit counter at random, so 10,000 equal payments from separate signers paid 9,975 times. And a listing that an isolated node delivered late replaced a newer price.

The mix now averages 84.9 bytes with its tag, at heights near 200, against 80.0 at height 1,000 before. Only the bold options were built; the assessments are reasoning.

| Question | Option | Assessment |
|---|---|---|
| Salt | 8 fixed bytes | A JSON number cannot hold it, so the index's entries and the TypeScript type would break. |
| | **A varint below 2^53, from one counter for the process** | Also 8 bytes. A process never repeats one, and two that sign `n` equal bodies each overlap with probability `n / 2^52`. A caller's order number stays short. |
| Room for groups, sponsors and memos | Lists of signers and operations, a payer and a memo in every body | About 5 more bytes and two allocations for every purchase. |
| | **A list of typed extensions** | 1 byte when it is empty. A later feature is an appended variant. |
| Order of listings | The item's sequence number plus 1 | Needs a read before signing. If the older listing arrives first, the newer one fails and the old price stays. |
| | The signer's clock | Not comparable with format 1, and a fast clock wins for as long as it is ahead. |
| | The expiry, and then the salt | Free, but a listing that is valid for a day could not be repriced or cancelled for a day. |
| | The salt alone | Free, but a caller could no longer choose the salt. |
| | **An extension: the known height, and then time and a counter** | Such a body needs no salt, so it is no larger than a purchase. |

The item stores at most the value of its block's height. Without that limit, one large number would stop the owner from cancelling. Format 1 counts as signed 61 heights before its expiry, the earliest possible. A release SDK's listing therefore fails for 11 blocks after one of format 2 on the same item. Counting 50 heights, as those SDKs did, would have let a delayed listing with a longer expiry win.

Two mistakes were found after the format had landed:

- The stored limit made two listings without the extension equal if both expiries were over 60 heights away, so the delayed one won again. Such a listing is now limited to 60 heights.
- Item and draw IDs were widened to 64 bits, since 32 bits last 71 days at 30,000 tx/s of the default mix. A failing transaction could then name an ID above 2^53, and JavaScript could not parse any list that held it. The form check now refuses those.
