# Retries take only spare CPU time

## Problem

A node admitted [250 retries a second](admission-priorities.md#what-remains) whatever its load. Where the ordinary load left less, the backlog of a burst displaced new transactions.

## Changes

- **The node.** New transactions and retries share the minimum rate, and retries get only what the others leave. Beyond it, a retry needs waits below half the limit, and a token. The rate of tokens restarts at zero with each refusal of a new transaction, and then doubles every 2 s. Five refusals add one token, or a node with frequent short peaks would admit no retry.
- **Both SDKs.** A transaction that five nodes had refused was marked as a retry at once, and then competed with the whole backlog. It is now marked from an age of 4 s.

## Numbers

Ten emulated nodes shared four cores of an idle machine, with 500 ms rounds, at `f70d3d55`. The load was 2,000 tx/s, with a burst of 16,000 for 20 s. The three variants ran side by side six times, on rotating cores. Up to 9% of the packets were late in the burst, and up to 0.5% from 10 s after it. A run ended 40 s after the burst.

| Variant | Mean goodput in the burst | Sent 10 to 22 s after it: p99 of each run, s | Of those 144,000, with a 429; without an outcome | Sent in the first 10 s, without an outcome | Backlog drained, tx/s |
| --- | --- | --- | --- | --- | --- |
| Before | 4,890 | 2.3, 2.3, 2.9, 2.4, 3.9, 2.5 | 34%; 200 | 9.3% | 1,300 |
| The node's change | 4,930 | 2.0, 1.5, 2.1, 1.5, 2.0, 1.4 | 6%; 42 | 8.1% | 820 |
| **Both** | 4,990 | 1.4, 2.0, 1.8, 1.5, 2.3, 1.6 | 9%; 0 | 6.3% | 740 |

The backlog drains at little more than half the rate, so more of it can expire. The 10 s after the burst still have an infinite p99.

## What failed

The first version added one token for each refusal. Three runs gave 1.4 s, 2.3 s and an infinite p99, against 1.5 to 2.3 s alternately without it. A transaction goes to five nodes, so one refused copy probably admitted a whole further transaction, which caused more refusals.

A version before that let retries ignore the waits while new transactions were below the minimum rate. In the unit test's model, their burst then displaced 1.7% of the new ones.
