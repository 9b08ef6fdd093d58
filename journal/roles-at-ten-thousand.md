# What grows with the number of validators

## Problem

The median commit took 0.72 s at 10,080 validators, with 42 on each host, and 0.48 s at 1,000. The guess was that 2,200 row sums for each vote overload a collector.

## Method

The example `measure_roles` runs the production replica with real keys for 10,000 validators, on a virtual clock that advances by its CPU time. One real aggregator in each of the 100 rows produces the collector's traffic. Validators sign after an exponential delay with a mean of 30 ms, and sectors are 10 to 110 ms from the collector; both are assumptions. **It omits the transport and the decoding of messages.** Figures are the best of 5 or 10, from a release build without LTO on a busy EPYC machine.

## Result

Times are in ms. The roofline is the curve arithmetic alone, with 1 ms for a pairing check and 1 µs for each key of a sum.

| Role | Messages | CPU, healthy / 30% crashed | Delay of its result by CPU time | Roofline |
| --- | --- | --- | --- | --- |
| Share collector | 400 | 10.0 / 7.8 | 9.1 / 7.3 | 7, for one interpolation and check |
| Vote collector | 2,724 | 10.4 / 10.4 | 3.1 / 5.8 | 3 to 6, for 100 decompressions, a key sum and a check |
| Aggregator | 100 | 6.4 / 4.6 | 1 for each report | 6, for 100 decompressions and 4.5 checks |
| Any node: beacon and roles | | 1.1 / 1.1 | | 1 |
| Any node: commit certificate | | 2.1 / 1.6 | | 1, and the key sum |
| Any node: start of a height | | 0.1 / 0.1 | | |

**The guess was wrong for the replica.** Its roles add about 20 ms to a commit, not 240. What remains are the collectors' sockets and the shared hosts, where 42 processes verify each certificate and each block at the same moment. Neither was measured here, nor was the execution of the live set and of participation samples.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A certificate's key starts from the previous certificate's, if that needs fewer terms | 4.75 ms with a third of each row missing | 1.6 ms with 30% crashed |
| An aggregator reports at once when 8 or more new votes are two thirds of those outstanding | Certificate at 147 ms, 2,262 row sums | 134 ms, 2,724 row sums; no gain with 30% crashed |
| A sum of a few keys does not visit the whole set | 119 ms for an aggregator's search among 30 invalid votes | 83 ms, together with the previous change |
| A collector counts signers as row sums arrive | 3.7 µs for each row sum | 3.8 µs healthy; 8.8 to 7.1 µs with 30% crashed, which is within the noise |

A node verifies up to three certificates in a height, so the first change saves it up to 0.02 core while 30% are down.

## The aggregator's timer

A timing model without CPU time compared the rules. Cells are the time of the quorum in ms, and the row sums at a collector. One vote in 100 is 200 ms late.

| Rule | Mean delay 10 ms | With 30% down | Mean delay 30 ms | With 30% down |
| --- | --- | --- | --- | --- |
| Every 42 ms | 122 / 1,416 | 152 / 1,305 | 142 / 2,691 | 196 / 2,391 |
| Every 21 ms | 101 / 2,076 | 132 / 1,929 | 122 / 4,275 | 184 / 3,372 |
| 42 ms, or nine tenths of the outstanding votes | 105 / 1,644 | 138 / 1,560 | 142 / 2,628 | 198 / 2,421 |
| **42 ms, or two thirds** | 92 / 2,730 | 134 / 2,109 | 130 / 3,003 | 195 / 2,667 |
| 42 ms, or half | 92 / 3,387 | 131 / 2,412 | 122 / 3,666 | 197 / 2,766 |
| Every vote after half of the row | 88 / 30,000 | 127 / 12,003 | 117 / 30,000 | 174 / 12,261 |

Two thirds gains most where votes are close together, and raises the highest message count by only 12%. Fewer reports, which the guess suggested, would have made every height slower.
