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
