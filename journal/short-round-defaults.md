# Defaults at short rounds

## Problem

Periods are counted in heights, and their defaults assumed 5 s rounds. At 500 ms a validator was ejected after 6 minutes, evidence and checkpoints expired after 17 hours, and a node wrote a snapshot every minute. A node was synced for 3 rounds, which is 1.5 s. A wide-area height takes 0.7 to 1.2 s, and a tip is up to two heights old just before the next arrives, so a healthy node would answer 503 for part of most heights.

## Options

| Option | Outcome |
| --- | --- |
| Store periods in milliseconds | Rejected. It changes the encoding of `Parameters` and the meaning of every flag. |
| Scale the defaults when a genesis is made | Chosen. No rule changes, and explicit values stay in heights. |
| Scale by the expected duration of a height instead of the round interval | Rejected. A chain can run as fast as its round interval allows, and a period that is too short is the unsafe direction. |
| Scale `max_key_setup_bytes` without a floor | Rejected. At 500 ms it is 30,000 bytes, and a dealing for 400 members takes 32,352. At 1 s it holds one dealing in each block: 5 in 5 s instead of 9. The floor of one batch, 131,072 bytes, holds 4. So at 500 ms a DKG can use 4.4 times the reference's bytes in a second, for a shorter time. |
| Synced for 30 network delays | Rejected. It gives 15 s by default, but 3 s on a local network with 500 ms rounds, which one stall of a busy machine exceeds. |
| Synced for 3 rounds, and at least 15 s | Chosen. |
| Refuse a round below 2 network delays | Rejected. 500 ms rounds with the default delay are useful: a block is proposed as soon as its parent is final. The commands print a warning instead. |

The figures above are computed, not measured.

## Not scaled

The default expiry is at most 120 heights, so it is nominally under a minute below 500 ms. Validator transactions and those of format 1 expire after at most 60 heights.
