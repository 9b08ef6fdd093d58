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
| **Store them in a log of their own** | Chosen. The height stays missing from the results log, so a replay still completes it if the block arrives. Events answer `unavailable`, and a receipt search scans the 60 heights below the expiry. |

Imported results are not published. Objects are immutable, and a second publisher with the complete record would reject the object for ever.

## When and from whom

An archive imports only once a block that the replay needs counts as unavailable. Importing at once would store every result of an ordinary backfill twice.

Peers already served results in chunks, but a requester needed its own digest for the size. The entry's leaf counts now bound the size, plus a constant for draws. Without that bound a faulty peer could send 1 GiB for an empty block. The node continues with a peer while its records verify, and otherwise samples peers and heights, so a height that nobody has blocks no other. A store is read in ascending passes, 10 minutes apart.
