# Results that an archive cannot recompute

## Problem

An archive restored results only by executing blocks from a snapshot. One lost block therefore cost the receipts and draws of every later height of its gap, even if a peer or a store had them.

## What can be verified

A history entry commits to the receipts, the retired IDs and the finished draws, and each draw record to its ticket list. `decode_proven_results` accepts exactly those, and requires the list of each draw that the block paid out. Nothing covers `inclusion_distances` or `draw_changes`.

Equal roots alone are not enough. A receipt's leaf omits an absent fee and an absent group, so a group without a fee could encode like a true fee and group. No execution yields such a receipt, and the decoder rejects it.

## Options for the uncovered fields

These are compared by reasoning; nothing was measured.

| Option | Verdict |
| --- | --- |
| Accept them if several sources agree | There may be one source, and agreement is no proof. |
| Derive them | A distance needs the receipts of all earlier heights up to the longest expiry, which may be lost. A draw's closing depends on the state's queue and budget. |
| Store the results without them in the results log | An empty list of events would be a wrong answer. The height would also count as repaired, and its digest would reject the complete record. |
| **Store them in a log of their own** | Chosen. The height stays missing from the results log, so a replay still completes it if the block arrives. Events answer `unavailable`. |

Imported results are not published. Objects are immutable, and a second publisher with the complete record would reject the object for ever.

## Finding a receipt

A query has an ID and an expiry, and the expiry block's `inclusion_distances` name the receipt's block. The first version dropped that unverified list and scanned 60 heights, although a transaction is valid for up to a day and by default for up to 120 heights. Such receipts were `unknown`. So were those whose expiry block was lost, which let one lost block cost the proofs of others.

| Option | Verdict |
| --- | --- |
| Scan the whole window in one request | A day has 172,800 heights at 500 ms, and any invented ID with a lost expiry block would start that. |
| Index the receipts of the day below each gap | About 1 GB at 3,000 transactions a second (estimated), with its own recovery and repair. |
| Trust the source's distances | One faulty source would hide receipts permanently. |
| **Read the stated block first, and otherwise scan with a cursor** | Chosen. A receipt has its own proof, so a false distance costs only time. |

One request scans the free validity, which covers every default expiry. The node remembers where each of 65,536 scans stopped, answers `read_limit`, and continues at the next request or within `wait_ms`.

## When and from whom

An archive imports only once a block that the replay needs counts as unavailable. Importing at once would store every result of an ordinary backfill twice.

Peers already served results in chunks, but a requester needed its own digest for the size. The entry's leaf counts now bound the size, plus a constant for draws. Without that bound a faulty peer could send 1 GiB for an empty block. The node continues with a peer while its records verify, and otherwise samples peers and heights, so a height that nobody has blocks no other. A store is read in ascending passes, 10 minutes apart.
