# An archive answered `unknown` for applied transactions

## Problem

A model that recorded client histories sent 70 transfers, one in each block, with a validity of 150 heights. Later, an archive
answered `unknown` for all 70 in one request, and again in 20 repetitions. The same model found that clients gave up before they
reached an archive, because a pruned node's `unknown` looked like "not included".

## Cause

A search has two passes of 64 disk reads. The first reads the expiry blocks, which name the inclusion heights. The second went from
the highest height down, and gave each query that the first had not reached the 61 heights below its expiry. Those lay above every
real inclusion height and used all 64 reads, so nothing was resolved and the next request was identical.

## Fix

The second pass skips the queries that the first did not reach, and reads known inclusion heights first. Pruned heights cost no read, and
damaged ones have a budget of their own, so neither starves an intact one. Each `unknown` has a `cause`.

| Option | Verdict |
| --- | --- |
| A status `pruned` | Released SDKs reject an unknown status. |
| 410 for the request | One old query would hide the answers to 999 others. |
| A larger budget | Only moves the limit. |

A request can now try 64 known damaged records in each pass beyond its 128 reads. A submission's `unknown` has no `cause`; the receipt query that follows it has.

## Evidence

`resolves_old_receipts_with_distinct_distant_expiries_in_two_requests` resolves 64 and then 6, and `states_the_cause_of_each_unknown_outcome`
covers three more causes. The finder's reproduction on real processes no longer shows the bug.
