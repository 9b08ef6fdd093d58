# Prize tables

A loot box needed trust in its operator, and at a supply cap 30 of 80 winners paid and got nothing. One draw for each card cost 6,777 coins. A [play](../docs/spec/market.md#prize-tables) costs 4 coins in fees, or 36 if it can mint an item, and 64 once for each new holding.

The times below are CPU times of two runs of `measure market`, without LTO, on a machine with a load of about 80.

## Sampling without replacement

| Option | Result |
| --- | --- |
| Draw each play from what the earlier ones left | Rejected. To check the last play, a client would repeat up to 160,000 others. |
| A Feistel permutation with cycle walking | Rejected by calculation. It needs a minimum domain, so a table's last card takes about 2,500 hashes. A block of such tables would take over 10 s. |
| 32 rounds of swap-or-not, then a uniform rotation | Chosen. Its cost is the same for every stock. The rotation makes each play's own odds exact, so the rounds only have to separate plays from each other. |

Over 60,000 beacons, the 120 orders of five cards pass a chi-square test at the 99.9th percentile. So do a million plays of each kind through the ledger. A separate Python script, written from the specification's pseudocode, gave its example.

2,500 plays sold and settled take 29 ms in a series, and 16 to 23 ms with fixed odds.

## Where results are

| Option | Result |
| --- | --- |
| A new root in the history entry | Rejected. It changes a format that every receipt proof holds. |
| Recent results in the state | Rejected. At 5,000 plays a second, 64 MiB last 200 s. |
| Only the last block's results in the state | Chosen. The next header commits to each state root, so an index that stores the results can prove them at any later time. Plays pay for no lasting state. |

Among 2,500 plays, a proof has about 440 bytes before the settlement and 400 after it. Among 20,000, both stay below 600.

## A settlement that cannot fail

The purchase creates the recipient's holdings, reserves the supply, and counts the possible items as state. A collection's record has a fixed format, so reservations are derived from the tables. Raising `minted_count` instead would have lost the unused part of a cap at the close. As a result, no proof covers a reservation, and a precheck can miss one.

I expected a block of plays that all mint to be the worst. It settles in 0.55 s. With a weight of 128 for each play, the worst had one play for each of 97,000 tables with 64 outcomes: 1.4 s to sell and 1.6 s to settle, so about 3 s for each block of a run of them. Those tables burn at least 450 million coins.

That work is for each table, so each purchase has its own weight. The price starts to rise at 3.1 MB/s, and the usual 3,000 transactions a second take about 0.3 MB/s. The times are of one run each, on a busy machine.

| Weight of a purchase | Plays in the worst block | Sale and settlement | 5,000 single plays a second |
| --- | --- | --- | --- |
| 0 | 97,248 | 1.48 + 1.59 s | 1.1 MB/s |
| 256, chosen | 44,483 | 0.86 + 0.76 s, like the worst block of other operations | 2.4 MB/s, or 2.5 with scoped keys |
| 384 | 35,000 | Not measured | 3.0 MB/s, so prices would rise |

## References in a table

The form check counted a table's assets and collections before a group resolved its references. A reference to operation 0 and collection 0 thus counted once, and the table got nine sources. It ran correctly, but failed the invariants that loading a snapshot checks. Tables are never removed, so one group made every later snapshot unloadable. The check now tells references from IDs. The random workload had no references; the random groups now have market operations, and are restored from a snapshot at each height.

## Fixed odds for scheduled draws

A winner has no field for its prize's index, and finished records cannot change. A new status would have escaped every existing match on `settled`. Instead the creator holds the unsold tickets. Each prize keeps its position in the list, and the shuffle and the proofs stay as they are.
