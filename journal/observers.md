# Observers and guests

## Problem

A node must sync before it bonds, so nodes have to serve keys that are not in the state. Such keys cost nothing. An exited validator has no cell in the grid, but must learn each block in time to sign its groups' shares. The comparisons below are reasoning unless they give a measurement.

## How an observer follows

| Option | Result |
| --- | --- |
| Poll for final blocks | The simplest. The body arrives only after finality, so an exited member's shares are late, and the observer cannot see the live proposer to forward to. |
| Give observers cells in the grid | Free keys would then sit on the validators' broadcast paths |
| Subscribe to a few peers, and run the same replica | Chosen. The replica already pulls batches and repairs through "some neighbours", so sources take that role and no second follower exists. |

Sources are replaced by one rule: a source that has not been first with anything for a stall timeout is dropped. Separate detectors for dead, slow, full and cyclic sources would each need a threshold and a message. The price is a few dials in each stall timeout.

## Identity of a guest

| Option | Result |
| --- | --- |
| Name peers by key everywhere | No temporary IDs, but 32-byte keys in every map and a look-up for each vote |
| A fixed table of slots | Bounded maps for free, but a new guest inherits the ban and the queued replies of the last |
| A new ID for each guest | Chosen. Consensus drops a guest's messages unless it is connected, and its entries when it disconnects. |

When a key is registered, its connection closes and is dialed again. Renaming a live link would save one handshake, once in a validator's life, an epoch before it votes.

Guests' claims to be ahead are ignored: a fresh key has no record of timeouts, so it would win every choice of a block source. A validator whose known peers are all gone therefore needs `--seed`.

Relays pass validators' transactions on unverified. For guests that would let invalid transactions from anywhere fill the proposer's verification queue under honest relays' names, so the first node verifies them.

## Bulk reassembly

32 peers could hold the 256 MiB pool with incomplete 8 MiB messages, and so block all catch-up.

| Option | Result |
| --- | --- |
| A shorter timeout, or a minimum rate | The peers start again at once |
| A second shared pool for asked peers | Faulty peers get asked too, by claiming to be ahead |
| A private buffer for each of the 48 most recently asked peers | Chosen. A node has about 34 Bulk requests open at most. |

The shared `Normal` and `Control` pools remain: 256 and 1,024 registered peers can hold them, which drops messages above 16 KiB.

## Epoch changes

The next epoch's neighbours are kept connected for a whole epoch. The "next" set advances one height after the boundary, not at it. Otherwise the update, which precedes the first height, would briefly omit the new neighbours, and the transport closes an idle link as soon as it is not persistent.

Building the key set of 10,000 validators took 385 to 393 ms from encoded keys and 13 to 14 ms from decoded ones (three runs, release build, one core of a shared machine). The node reuses the decoded keys, and builds the next set an epoch early, after it has reported a block to consensus.

In the simulator, with 40 nodes of which 22 leave and return every 4 heights, all 17 heights of each of 4 seeds are final in view 0. The grid alternates between 5 rows and 2, and no group can sign without members outside the set.
