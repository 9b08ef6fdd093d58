# A transfer without a version means version 0

## Problem

[Record versions](record-versions.md) were optional on a plain transfer, burn or prize, so that those kept their bytes. Such a transaction applied whenever its sender owned the item before its expiry, which can be a day away. A player who sold the item and bought it back lost it to the old signature. Both SDKs and `send-in-order` signed that form by default.

## Options

| Rule | Result |
| --- | --- |
| Always require a version | Safe. But a payout of a new item grows by 6 to 9 bytes to state 0, and every offline transfer breaks, although most concern items that never moved. |
| Store the height of the last change of owner, and compare it with the expiry | The expiry bounds the signing height only to within a day, so an item would need a version for a day after each trade anyway. Assuming the default validity instead guesses the signing time. It adds 4 bytes to a traded row: 0.4 GB for 100 million, where the estimate for editions is already 4.7 of 5 GiB. |
| Remember each departure for a day | No client changes. At 10,000 trades a second, 12 bytes each take 10 GB. |
| Exempt transactions of a channel | A channel orders only its own transactions. Any other can move the item meanwhile. |
| **An omitted version means 0** | Safe, since no event restores 0. It needs no state, and a mint and its transfer still share a block. |

The sizes are estimates. If another account owns the item, the failure stays `not_item_owner`, which says more.

## Clients

The rule alone would make a call work on new items in a test and fail on traded ones in production. So a client reads the version that its caller omits, as the command line already did.

A hidden read stays forbidden for listings, where a slow call would replace a later price. A transfer is different: had the slow call executed at its start, the item would have gone to the same recipient. The call is ordered at its read, and a caller that needs an earlier point states the version. An explicit salt disables the read, because a repeated call must give the same ID.

The first idea for the ordered sender was to sign without a version, and read it after `precondition_required`. That restores the bug, since a returned item causes exactly this failure. The sender instead reads once before it first signs an entry, and keeps the version across expiries. One proof covers 16 consecutive items. A window ends before an entry whose version an earlier entry may change, so buying an item and passing it on takes two blocks, unless they form a group.

## What remains

Version 3 reset an item's number at a transfer. A transaction that is signed, and whose item leaves and returns, all before the upgrade can thus still apply after it, as it could before.
