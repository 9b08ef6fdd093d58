# A key history forgets no unexpired key

## Problem

A plain transaction names no key, so a return to a replaced key revives its unexpired signatures. The history that forbids the return kept 16 keys. The 17th change in a day evicted one whose signatures were still valid.

## Options

| Rule | Result |
| --- | --- |
| Sign a key epoch | Every transaction grows, or every signer must read its account first. |
| Paid entries without a limit | The history is one leaf. Each change hashes all of it, so the work is quadratic in the fees, and a thief can grow it beyond a proof or a snapshot frame. |
| Paid entries in a tree of their own | No limit, but a new root, absence proofs in two SDKs, and a sweep in each block. A recovery would need free state. |
| A Bloom filter of evicted keys | A thief saturates it, and then no recovery has an acceptable key. |
| Refuse changes when the history is full | A thief fills it. With slots reserved for recoveries, the owner still cannot change the key for a day afterwards. |
| **A limit for each authority, where a recovery resets that of the account's key** | Bounded, and a thief uses up only what the next recovery restores. |

A day allows 16 recoveries, and 32 changes after each. A thief cannot use the limit against an owner who still has the account, because the first change already replaces the owner's key. To exhaust the recoveries, a thief must steal 16 new keys in one day; the 17th recovery then waits until the first has expired.

An entry with a prefix of zeros marks a recovery, so the leaf keeps the encoding of version 3, and no migration rewrites it. Finding a key with that prefix takes 2^64 attempts, and gains 32 changes.

## Cost

The largest history has 576 entries, about 7 KiB, which fits a snapshot's 8 KiB for each leaf. Each `ChangeKey` already pays for 128 bytes of state, and adds about 12.
