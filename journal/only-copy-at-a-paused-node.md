# A latency test with paused producers passed only at its seed

`receipts_arrive_within_12_s_on_long_rounds_with_paused_producers_and_censors` failed after [unrelated changes](cost-of-a-height.md), with a p99 of 12.3 to 16.4 s.

## Cause

The test was wrong. Its testbed gave each transaction to one node. In a trace of four seeds, the 31 transactions that took over 20 s were all accepted by a node that the attacker paused later, for 20 s, as a scheduled producer. The pause followed within 2 s for 28 of them. Such a node holds the only copy, so no protocol could deliver it. They were up to 0.7% of a run, which left little room below the p99. An SDK submits to four further nodes after a second.

## Fix

If a transaction's node is paused within 1.2 s of the submission, and no final block holds it after a second, the testbed submits it to one other node. Every other transaction still has one entry node, so the lanes' own retries must defeat the censors. The bounds and the seed are unchanged.

My first version resubmitted every transaction of a victim that had no receipt. A reviewer showed that it passed with a planted delay of 1 s before the first attempt. Another model found that it also resubmitted included no-ops, which inflated the blocks. With the limit of 1.2 s, that planted delay fails the test with a p99 of 12.4 s, against 11.0 s without it. The tests with paused producers now run two seeds.
