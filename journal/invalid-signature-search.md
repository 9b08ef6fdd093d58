# The search for invalid shares, votes and row sums

## Problem

With 30% of 2,000 validators sending invalid signatures, version 2 had a p99 of 9.25 s. After a failed combination a collector derived the group's 400 share keys, which takes 0.53 s, and then checked every share that it held. One invalid vote cost an aggregator a pairing for each vote of its row, and one invalid row sum cost a collector one for each row.

## Changes

A pairing check takes about 1 ms. The first column is computed from the number of checks.

| Change | Before | After |
| --- | --- | --- |
| Members derive share keys in the background, and store them | 530 ms while the height waits | Nothing |
| A collector stops at 201 valid shares | Up to 400 checks | 201, and one for each invalid share before them |
| It remembers invalid senders beyond their ban, in all groups | A search every 10 minutes | One search while the process runs |
| Bisection, with one invalid signature among 100 | 100 checks | At most 16, counted in a test |

The first search of a collector with 120 invalid shares takes 340 ms in [`measure_roles`](roles-at-ten-thousand.md), against a roofline of 321 checks. The effect on a network's p99 was not measured.

## Options

- **Deriving the keys at each start** costs 4.2 s of CPU for 8 groups, just when 3,000 restarted nodes catch up. Reading them takes 400 decompressions for each group. A node without the files derives one group every 10 s, and still derives on demand.
- **Plain bisection** needs well over one check for each signature when 30% are invalid. A run is therefore as long as the mean distance between invalid signatures so far. A test bounds that at 1.1 checks for each signature with 30%, 50% and 100% invalid.
- **Unweighted sums of shares** are unsound: two members can exchange their shares, which keeps the sum and breaks the interpolation. Shares get 128-bit weights and a subgroup check each. Votes need neither, because only their sum is used. A collector can replace a row sum, however, so one that has passed within a run does not count as verified.
- **Sorting suspects last** gains nothing by itself, because liars send first and are thus among the first 201. The collector waits for 201 others, and admits suspects only to a retry.
- **Storing the suspects** would save one search after a restart. It was not built.

Vote collectors and aggregators remember a liar only for its ban. They repeat a search of 320 and 83 ms every 10 minutes.
