# The event stream

A subscriber must be able to continue on any node without a gap or a duplicate, and no number of slow
subscribers may grow a validator's memory without bound or delay its votes.

## Delivery

Only the last option was built. The other rows are reasoning.

| Option | Reasoning |
|---|---|
| A queue for each stream | A full queue must drop events or the connection, and resumption needs a second code path with a handover that can lose or repeat an event. |
| One broadcast ring | It bounds memory, but keeps the second path, and encodes events that nobody reads. |
| A log of events on the disk | Every node pays a write for each block, for data that its two logs already hold. |
| **A cursor over the block and result logs** | Replay and live delivery are one loop. A slow reader only falls behind. |

- The newest 64 pages are cached in their encoded form, so a live event is read and serialized once. Without
  subscribers, nothing is read or serialized.
- The chain wakes one relay task, which wakes the streams on the clients' runtime. With a direct
  subscription, the executor would wake every stream while it holds the state's write lock.
- Replays share one of the two disk threads and take turns. A 429 for a replay was rejected, because
  `EventSource` does not reconnect after an HTTP error, and all subscribers of a node replay after its restart.
- Any number of draws can close in one block, so a page ends at 1,024 events and winners.

## Draw events

The state cannot tell when a draw opened or was cancelled, and a close by time has no transaction.
`BlockResults` therefore records each change of status. It is not hashed, so no root changed.

## Positions without an event

`EventSource` reconnects to its original URL. A stream that starts at "the current height" and breaks before
its first event would start later the second time. A stream of draw events alone could hold an ID so old that
it is pruned. Both get an `id` line without data, which names the end of a height.

## Measurements

A release devnet of 4 nodes with 500 ms rounds, on a shared 32-core guest with a load average of 65 to 77.
One run of 34 heights each, with all topics and empty blocks.

```sh
cargo run --release -p dervanta-testkit --example measure_events -- API_URL 1000 40
```

| Subscribers | Node CPU for each height | Mean of the `commit` stage | First to last subscriber: median, maximum |
|---|---|---|---|
| 0, before and after | 25 ms, 29 ms | 32 ms, 32 ms | |
| 1,000 | 61 ms | 34 ms | 41 ms, 81 ms |
| 2,000 | 93 ms | 41 ms | 114 ms, 387 ms |

No subscriber had a gap or a duplicate. 1,000 streams raised the resident memory from 22 to 33 MB. A subscriber
costs about 35 µs of CPU for each height. The spread includes the measuring client, which has four threads.
The machine was oversubscribed, so the run does not show whether the streams caused the 41 ms.

| Replay from an archive node's page cache | Result |
|---|---|
| 79 empty heights | 22 ms |
| 34 heights with 64,092 transactions | 52 ms |
| 1,000 clients replay 260 heights and read nothing, for 17 s | 1.1 cores; memory from 41 to 65 MB; `commit` at 21 ms, against 29 ms before; another client's read of an old block took 1 to 4 ms |

A replayed height decodes its block twice and the previous block once, because the stream reuses the reads of
the beacon and block routes. At these times, a separate read was not worth its code.
