# The simulator could not show a collapse

## Problem

Each simulated thread had a core of its own, transactions cost no time, and dials were free. CI therefore passed a release whose defences overloaded 10,000 validators on busy hosts. A model reviewing that scale showed the collapse with a modified simulator.

## Model

The `load` study [shares each host's cores](../docs/testing/simulator.md#shared-hosts) among its busy threads, and charges handshakes, verification and execution. Its clients widen and repeat their submissions, and nodes apply the lanes' admission limit. The costs are those measured at full size.

A job's duration is fixed when it is queued, from the threads that are busy then. That is cheap, but a saturated host can do up to 6% more work than it has cores for.

My first clients sent to five nodes of any region at once. That gave 2 to 3 entries for each receipt without any fault, so they now start with one node and stay in its region, as the SDKs do.

## Results

Simulated, 24 validators with 0.125 core each, 500 ms rounds, 1,000 tx/s.

- Before the lanes limited their rate, 15 s at 12,000 tx/s left a p99 of 19 s after a further 30 s, against 1.3 s before. `usual_latency_returns_within_30_s_after_a_burst` failed then, and passes since.
- `usual_latency_returns_within_30_s_after_an_attack` passed before those changes too, so it only guards against a regression. At this size, paused producers leave the hosts less busy than they are without a fault.
- At 1,200 and 1,400 tx/s, paused producers and proposers gave a p99 of 5.3 and 4.4 s during the attack, with one seed.
