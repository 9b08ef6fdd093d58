# A registry that does not grow with age

## Problem

The registry's tables were indexed by validator ID, and kept every validator. At 100 joins an hour they reached their limit of 1,048,576 rows after 437 days, and nobody could join again. The term of every group stayed too.

## Options

| Option | Result |
| --- | --- |
| Reuse the IDs of withdrawn validators | The tables stay dense, but an ID in an old header, in a cache of vote keys or in a signed `Exit` would name another node |
| Sparse rows, with `swap_remove` and a derived index | Constant time for a removal, but a second structure to rebuild and copy, and pages need sorting |
| Sparse rows in order of ID | A binary search for each lookup, and a removal hashes the tables again |

**Decision:** rows in order of ID, removed together at the end of an epoch. There are still only 2^30 IDs, because the transport uses those above. A row stays for two evidence periods and there are at most 400,000, so even an attacker with 40 times the stake of the reference network needs 103 years to use them up.

Sets of validators were bitmaps indexed by ID, which would have grown to 134 MB. They are sorted lists now.

## The lock in block time

Timestamps are at least a round apart, so with constant parameters the lock in heights implies the lock in time. A version that shortens the round or the period breaks that, while a client still trusts keys for the old duration. Fixing the end of the lock when a group retires is not enough: the client may have seen the group before the version, and the group retires after it. The state therefore keeps the longest period that the chain has had.
