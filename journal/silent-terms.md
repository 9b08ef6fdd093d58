# Ending a silent term

## Problem

A term ended after 6 s without a block that named it, and its successor started 3 s later. Both were counted in heights, and without lanes a height took 2.2 s. With 500 ms rounds the first replacement therefore took 43 s.

## Options

| Rule | Judgement |
| --- | --- |
| 2 s counted in heights | Needs no state, but takes 28 s with 50 ms rounds and heights of 0.7 s (computed). |
| Two blocks, and 2 s since the last block that named the term | One slow height supplies the 2 s. A new term whose starting block was slow would end before its first batch could arrive. |
| **2 s from the first to the last block that omits it** | Needs two blocks. An idle producer publishes every 0.5 s, so the last block omits a batch that members have held for about a second, and loses to any complete proposal. |

The state holds those two times for each lane. The next block judges them before its own content takes effect, so no proposer can steer a sample whose beacon it knows.

A silent term and the start of its successor take 7 heights of 500 ms, 5 of 1 s, and 4 of 2 s or more. A simulated idle chain of 10 validators ends no term in 45 s while 3 omit lanes from their proposals, with rounds of 100 ms, 500 ms and 5 s.

A successor normally comes from the lane's sector. After a term without batches it comes from the whole set, since a lost region would otherwise keep its lane until the live set changes.
