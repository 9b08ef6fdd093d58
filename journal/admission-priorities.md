# Which submissions an overloaded node admits

## Problem

A node that was short of CPU [refused every submission alike](overload-feedback.md#what-remains). After a burst, the backlog's retries excluded new transactions, and purchases missed their draws.

## Options

| Option | Judgement |
| --- | --- |
| Derive the age from the expiry | The sender chooses the expiry, and a purchase's follows its draw. |
| Remember recent requests | Kept, for plain HTTP clients. An SDK sends each retry to another node. |
| The client states `?retry=true` | Kept. One that omits it gains only what a new transaction has. |
| Decode, and exempt purchases within 4 s of their close | Kept. A refusal therefore no longer precedes the parsing. |

Retries get 250 transactions a second at each node, and twice as many for each 2 s in which no request has waited for half its limit.

## Numbers

Ten emulated nodes shared four cores of an idle machine with 32, with 500 ms rounds, after `19513c56`. The load was 2,000 tx/s, with a burst of 16,000 for 20 s. Each row is one run, with at most 0.15% late packets. The last column is of the transactions sent 10 to 22 s after the burst, and the run ended 6 s later.

| Variant | Goodput in the burst | Closing purchases applied: in the burst; the next 10 s; later | p50 / p99; without an outcome |
| --- | --- | --- | --- |
| Neither priority | 5,334 | 34%; 55%; 72% | 2.83 s / infinite; 7.5% |
| **Both** | 4,405 | 52%; 95%; 100% | 2.02 s / infinite; 3.9% |
| **Both** | 5,224 | 45%; 99%; 100% | 1.34 / 2.26 s; 0.05% |
| Both, and any retry while no request waits 10 ms | 4,497 | 35%; 100%; 100% | 1.75 / 13.2 s; 0.8% |
| The same | 4,999 | 50%; 100%; 100% | 1.95 s / infinite; 1.9% |
| The same, without the purchases' exemption | 4,510 | 26%; 65%; 95% | 1.75 s / infinite; 2.0% |

The third variant showed no clear gain, and was dropped. On a busy machine, the chosen one had a p99 of 1.75 s from 10 s after a burst of 32,000 tx/s. After one of 16,000 it left 8.4% without an outcome, against 1.4% at `9d59d59c`, with 36% and 8% late packets. Its goodput in that burst was 6,711 against 8,555.

## What remains

The p99 was normal within 10 s in only two of those four runs, and goodput in the burst was 2 to 22% lower than without the priorities. The ordinary load already takes most of these nodes' CPU. The retries' minimum of 2,500 tx/s over ten nodes, and their refusals, probably exceed the rest. A lower minimum would starve retries on a machine whose requests always wait.

Where the CPU suffices, recovery is on time. After 10 of 24 nodes were paused for 30 s at 3,000 tx/s, all 1,332 closing purchases of the pause counted, and the p99 was 1.30 s from 10 s after it (one run on the idle machine).
