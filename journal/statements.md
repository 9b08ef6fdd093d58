# Statements, past balances and events by account

## Problem

A draw creator's history summed to 285 against a balance of 490. The index derived its entries from operations and receipts,
which name neither fees, nor escrow, nor what a block pays by itself. Groups, royalties and refunds would each have needed
another copy of a ledger rule. Proofs of a balance also existed only for the newest state.

## Where the changes come from

Only the last option was built.

| Option | Drawback |
| --- | --- |
| Derive them from operations | A second copy of every rule, which can disagree with the first. |
| Compare the balances before and after each block | Exact, but it has no cause or counterparty, and merges a block's changes. |
| Add them to the block's results | Every validator pays for them. |
| The executor traces when the node has an index, into a further log | Tracing is on the path to the vote, and an archive that enables its index later has no trace of the past. |
| The index executes each block again, with the trace on | A second execution, and the index needs a state at its own height. |

[The first index](marketplace-index.md) rejected that option for its second ledger and second set of snapshots. Both
objections ended with copy-on-write states. After each block the index replaces its copy with the node's equal state, so it
shares all memory while it keeps up. After a crash it starts from the node's own snapshot. Pruning must therefore keep one
more snapshot while the index lags. The first version forgot that the index reports height 0 while it opens, and would have
deleted that snapshot in those moments; rereading the code found it.

The same idea replaced the record index's rules. It now descends two ledgers' Merkle trees and skips equal hashes, so it needs
no block, no list of operations and no map from item to previous owner. It costs about 64 ms of CPU for each block of 15,000
transactions instead of 19 ms, since it decodes whole leaves. The two figures are from different days and loads.

Blocks of protocol version 1 have no trace. Adding one to the frozen crate would have helped only archives that rebuild, so
statements begin with version 2 and an opening balance.

## Rows

A separate row for each fee would nearly double the rows. A gross amount beside a fee would make the obvious sum wrong. So
`amount` is the whole change and `fee` is a part of it. For the same reason the opening balance is a row and not a field.

Storing 2 million opening balances for each partition was unnecessary. Each row has its resulting balance, so any past
balance is in the nearest row, or in the ledger if the account has none.

## Past balances

| Option | Drawback, computed for 2 million accounts |
| --- | --- |
| Keep old states in memory | Megabytes for each height, and a short window. |
| A batch proof at the current height only | An audit needs a height that is chosen afterwards. |
| Store the changed tree nodes of 128 accounts | Up to 600 kB for each block, and 700,000 seeks for 5,000 proofs. |
| Store the replaced balances, and all of them after four changes for each account | Each new height costs one pass over the table. |

The last was chosen. A new height took 650 to 820 ms of CPU at ages of about 10 to 50 blocks, and a further request for 1,000
accounts 20 ms and 2.3 MB. The command proved 5,000 random accounts in 3.1 to 5.5 s at a load average of 180. Reusing the
hashes of unchanged leaves would be faster, and was not built, because reconciling a current balance does not use this path.

A client can ask for a new height each time. A lock would let it occupy both disk threads, and a 429 would let it exclude
others. So these proofs have one thread of their own, at which addresses take turns, and only one table exists.

The old state's certificate is useless once its group's bonds are free. The next header holds the same root, and the history
proves that header under current keys.

## Events by account

Filtering each block for each stream would cost every validator. The index instead merges three sorted lists for each
account, so a replay skips empty heights without reading them. Fixed ranges of IDs for the new topics keep the old IDs valid.

## Listings

Two sorted sets give each page a cost in proportion to its length. A range of prices in the order of IDs would need a scan, and
is refused. With a fifth of the items listed, 50 listings took 7 µs among 50,000 items, and 73 to 86 µs among 5 million. The
difference is presumably cache misses.

## Cost

Four nodes with 2 million accounts and 5 million items finalized 567,318 transactions in 63 blocks, on a release build just
before `65aa26d`. The load average was 55 to 240, so only CPU times and sizes are meaningful. At such loads the index, which
has a low priority, sometimes lagged by more than the 2 s that a request waits: 14 of 316 statements of the newest height got 503.

The guess was that the second execution would dominate. A profile showed almost half of the time in `malloc` and `memcmp`, for
two vectors in each entry. Rebuilding those blocks, alternately:

| Entries of a block | CPU time of the history thread |
| --- | --- |
| A vector for each key and each value | 22.6, 20.8 and 22.4 s |
| Inline keys, one buffer of values, and a sort by integer prefix | 11.8, 11.4 and 8.4 s |

The tables took 99 MiB, or 183 bytes for each transaction; the first index took about 110 with its journal. A node with the
index had 477 MiB resident after the load, and one without had 303 MiB. The peak during a rebuild was 570 MiB.

| Request, over HTTP | p50 |
| --- | --- |
| An account, for comparison | 0.17 ms |
| The statement of an idle account | 0.23 ms |
| 200 rows of a statement | 3.4 ms |
| 50 tickets with results | 1.9 ms |
| An item's trades | 0.26 ms |
| The proof of 10 purchases among a million | 31 ms, for 34 kB; 6.5 kB with one leaf |
