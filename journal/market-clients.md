# Serving plays, offers and assets

The ledger had the [market's rules](../docs/spec/market.md), but no route or command reached them.

## A play's result

The state holds a play for one block before its settlement and one after it. With 500 ms rounds, a slow client misses both.

| Option | Result |
| --- | --- |
| Only the settled record | Rejected. It adds a round to every play. |
| The inputs inside each receipt | Rejected. Every receipt's format would change, and it would wait for the next beacon. It would save one round trip. |
| One route with three sources | Chosen. It serves the inputs with the next beacon, then a window of recent trees in memory, then the index. |

One response holds the beacon and its key, and the SDK checks each beacon once.

`measure_plays` sent 5,000 plays a second for 15 s, each through its own requests. The devnet had 8 nodes and 500 ms rounds, on an idle machine with 32 cores, without delays or LTO, at `b684c685`. Each of the 450,000 plays got a verified result.

| Three alternating runs | Receipt, p99 | Result, p50 | Result, p99 |
| --- | --- | --- | --- |
| Plays alone | 673, 670, 676 ms | 398, 399, 403 ms | 678, 676, 682 ms |
| Beside 3,000 tx/s of `bench` | 704, 706, 760 ms | 413, 420, 433 ms | 709, 711, 859 ms |

The floor of the p99 is the round of 500 ms. The result adds 5 to 8 ms to the receipt's median. A real network adds at least a round trip, which is not measured. With a debug build on a machine with a load of 45, 2,000 plays a second had a p99 of 2.9 s.

The index stores no Merkle path, and rebuilds the block's tree for each old play. On that busy machine, a proof in a block of 685 plays took 2 to 31 ms from the index, and 1 to 2 ms from memory. The response has 8.6 KB of JSON. Stored subtree hashes would remove that cost, if old proofs become frequent.

## The best offers

An order by price would put first an offer whose commission returns the whole price to its bidder. The index orders by the seller's proceeds instead. An offer for a collection does not cover later items, so a page stops after 10,000 candidates.

## Released clients

A released program reads every `balance` event as coins, and every listing's `price` as present. Assets therefore have their own topic, and listings with terms appear only with `asset`.

## What a signer is shown

The assumed state has each offer at the least quantity with which the transaction applies, and each public listing without a commission. The displayed effect is then exact or a lower bound. Two assumptions of the older code were false here:

- A step that names an item no longer fixes its owner, because an offer names a stranger's item.
- A balance cannot be as large as possible, because a mint in the same group needs room in the supply.

Random groups compare both prechecks and effects with the ledger. They confirmed one limit: a precheck does not see the supply that other tables have reserved.
