# Where the time goes at 10,000 validators after the congestion fixes

## Question

The [previous run](where-the-time-goes-after-the-speed-work.md) stalled for up to 55 s after each fault. Do the [fixes](stall-under-chosen-victims-at-10000.md#fixes), which ran only among 960 validators, end those stalls at 10,000? And what is the latency there with 30% killed, and at 6,000 tx/s? 960 validators stall only under an artificial limit, so they cannot answer that.
