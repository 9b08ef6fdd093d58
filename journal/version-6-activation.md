# Activating version 6

Verification shards change the peer messages, so nodes of versions 5 and 6 cannot form one network.

## Options

| Option | Result |
| --- | --- |
| Keep both sets of messages, and activate by signal | No pause, but two lane and consensus implementations in one node, of which one serves only old peers. Not built. |
| Raise the wire version, and activate at the first fresh block | Chosen, as for version 4. It breaks the manual's statement that each step after version 4 needs no pause. |

No stored format changes, so a node of version 4 or 5 needs no `dervanta upgrade`.

`skips_signal_for` had one range of versions, which started at `FIRST_OF_WIRE_VERSION`. Raising that constant alone would have refused the stored steps from versions 1 to 3 to versions 4 and 5. It now has one range for each wire version.

## A wrong guess: version 6 needs no migration

The first commit gave version 6 an empty migration, like that of version 5, which keeps `version_height`. But the shards read that height to tell whether version 6 had fixed a validator set. A chain with a genesis of version 5 has the value 0, so it would have had shards from its second new block on, by a shuffle that was known an epoch before. `upgraded_chain_has_one_shard_until_a_later_block_has_fixed_a_set` covers each position in an epoch.

Version 6 therefore starts like version 4. Its first block also samples nothing, which suits a height at which a prepared old block competes with a fresh one.

That first had a cost. The lanes checked the weights only of terms that began at or above `version_height`, so the upgrade exempted the running ones. They now check every batch after a block of version 4 or later.

## Fixtures

To store a block that is prepared but not final, version 4's script killed the nodes once one had executed it. With injected delays, three of four safety logs then held the commit certificate already, so the block was decided. The new script adds 50 ms to each fsync, and kills the nodes once every log has the prepare certificate. No log of `busy-devnet.tar.xz` has a commit certificate of block 39, so the new release must finish a block of version 5 itself.

## Live upgrades

12 nodes of `9a6365ba` ran on one machine with 8 busy cores, with rounds of 1 s and epochs of 10 heights. Each was killed and replaced in turn, a second apart, and one was killed again 30 s later. `bench --mix extended` offered 60 tx/s for 100 s, and the command line of version 5 sent plays and offers throughout the replacement.

The old ceremony refuses `min_shard_size`, but old nodes ignore it. So a modified build wrote a genesis of version 5 with the value 3. The second chain had four shards at its end.

| New release | First block of version 6 | Offered | Applied | Failed | Expired at a draw's close | Unknown | Violations | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5b68551d`, before the shards | 31 | 6,000 | 5,919 | 65 | 16 | 0 | 0 | 11.0 s |
| `7797baf6`, with them | 33 | 6,000 | 5,893 | 87 | 20 | 0 | 0 | 13.1 s |

The p99 is the pause. Both releases' command lines verified all 48 and 40 plays that the old one had bought; in the second run the load closed the table before the last 8. Nobody was banned, and `history verify` accepted both chains. The old `history verify` reports the first block of version 6 as bad.

## Deleted code

The flags that hid diagnosis fields from version 2, the 33-digit cursors, the recognition of old SDKs by their headers, and the SDKs' rules for a running chain of version 4 are gone, with 1.7 MB of test vectors.

`MIN_CLIENT_VERSION` stays 4, because the TypeScript SDK of version 5 states `client_version=4`. The parameter `returns` stays too, since both SDKs of version 5 send it.
