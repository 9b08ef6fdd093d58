# Slowness recruited volunteers without bound

## How it showed

A model reviewing the code for 10,000 validators simulated an overdue vote: the senders to a volunteer collector grew from 600 to 4,300 in 10 s. In a stall of 10,000 processes, a validator had 8,794 connections, and received 84 collector offers for each block.

## Causes

- A former volunteer aggregator kept sending its sum, and so dialed every new volunteer collector.
- A volunteer collector dropped the sums that arrived over 2 s after its offer, which those dials exceeded.
- One wait of 1 s started 22 s of suspicion. On busy hosts every wait took that long, so the suspicion never ended, although volunteers shorten no such wait.

## Fix

An aggregator sends only while it has the role, and a volunteer collects until its height ends. The timeout follows the median of the node's last 8 waits, up to `8D`. A result that arrives before any offer ends the suspicion, so a node that is slow alone starts nothing that lasts.

The review proposed to end a suspicion after two heights with results from primaries. A certificate does not show who collected it, and under an attack the volunteers' results would have ended it too.

My first attempt limited a first suspicion to `2R + 4D`. With paused share collectors and producers, that raised the simulated mean latency of four seeds from 1.9 to 2.2 s to 2.1 to 2.4 s, and one p99 to 5.1 s, which failed a test. The adaptive timeout changed none of those figures.

## Tests

`former_volunteer_aggregator_sends_no_sum_to_a_new_collector`, and the tests in `suspicion.rs`. The longer acceptance of a volunteer collector has no test of its own.

## Cost

On a slow network, an attack on the primaries first delays a step by up to `8D` instead of `2D`. A sudden slowdown of the whole network still causes one suspicion of `4R + 40D`.
