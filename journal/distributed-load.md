# Load from several machines, and the merged report

A run of 10,000 validators cannot be repeated, has no control channel, and can bring back only 12 MB
from each load machine. The bench assumed one process, a few hundred endpoints, and a run that either
completes or reports nothing.

All measurements are single runs of the development profile under `nice`, on a shared 32-core AMD
EPYC guest at a load average of 29 to 126. "10,000 endpoints" are loopback addresses that lead to four
real nodes, to a closed port (refusing), or to a socket that never accepts (silent).

## Dividing the workload

| Option | Assessment |
|---|---|
| Independent benches with different seeds | Reasoning: each reserves the same busy items and tickets, so reservations stop preventing failures. Not built. |
| Items and draws by their ID modulo the shard count | Reasoning: the ledger assigns IDs, so a shard's new item would usually go to another shard, and its owner would sign on two machines. Not built. |
| Accounts by ID; items and draws follow their owner | Chosen. The generator already ignored what it could not sign for, so a shard is a keyring with fewer keys. |

Three shards at 900 tx/s on 24 nodes had 99.0% success in the healthy phase, and 97.3% over a plan
with a crash, a 30 s partition and liars. One shard at 3,000 tx/s had 95.1% over 25 minutes with two
pauses of about a minute.

## Open files

The SDK kept an idle connection for 20 s. Reasoning: with 10,000 endpoints a connection is almost
never reused, and in a pause each of about 3,000 pending batches opens another every few seconds,
which could reach the limit of 20,000. Above 1,000 endpoints the idle time is now 0.5 s, which still
carries a submission to its first poll. The old setting was not measured. With the new one the peak
was 3,847 descriptors after a 60 s pause at 3,000 tx/s, and 3,170 when every node was down.

## The generator's own latency

The replay executes a block just when its receipts arrive, and holds the model's write lock. The
monitor waited for that lock on the runtime's worker threads, so by reasoning it could stall the
receipts. It now waits on blocking threads, key setup runs outside the write lock, and progress uses
counters instead of a scan of all records. Each transaction records its send lag.

| Run | Send lag p50 | p99 | Maximum | Peak CPU | Peak memory | Record |
|---|---|---|---|---|---|---|
| 300 tx/s for 210 s, 26 endpoints | 8 ms | 45 ms | 0.70 s | 0.22 cores | 261 MiB | 104 kB |
| 750 tx/s for 150 s with a pause, 10,000 endpoints | 10 ms | 69 ms | 0.57 s | 0.40 cores | 454 MiB | |
| 3,000 tx/s for 1,500 s with two pauses, 10,000 endpoints, 2 million accounts and 5 million items | 11 ms | 1.16 s | 4.2 s | 1.30 cores | 4,008 MiB | 1.7 MB |

The last run's lag is too high for a measurement. The machine had no idle core, and these runs do not
separate that from the generator's own delays. Use several load machines, and read `send_lag_ms`.

## The record

Reasoning: absolute values as varints take 7 to 8 bytes for each transaction, or 34 MB for 4.5
million. The transactions of a batch share their times, so the record stores differences and
compresses them: 0.37 bytes each at 3,000 tx/s, and 1.6 bytes at 300 tx/s. IDs would add 32 bytes that
do not compress, so each load machine compares its receipts with its own replay. Merging the 4.5
million took 2.2 s.

## What the rehearsals changed

- **Phase boundaries.** By send time, the phase before a partition had a p99 of 32.8 s, because its
  last transactions waited through the pause. The report keeps that figure, and adds one without the
  last three rounds.
- **Final check.** With 15% silent endpoints and 64 reads in flight it exceeded its 60 s, since each
  silent endpoint costs a timeout of 5 s. The latencies were already written. With 512 reads in flight
  and 30% silent endpoints it took 31 s. The table roots, which cover every record, now come first.
- **Untrusted nodes.** The plan kills and restarts the same nodes that later lie. Distrusting them for
  the whole run would have skipped every answer of a restarted node, so the monitor checks them until
  their first lie.

## Figures that looked better than the data

Reading the code found these, and tests on synthetic records reproduce them.

| Defect | Options | Chosen |
|---|---|---|
| A stage percentile above the highest bucket appeared as that bucket's 21.8 s. | More buckets enlarge every host's record, and a longer pause exceeds them too. `null` already means no observation. | The value stays, marked as a lower bound. |
| A node that served no metrics in a phase was absent from the maxima, without notice. | A new field would change the host's record. | The report compares the phase's nodes with the host's last sample, and lists a gap. |
| The first report of each value counted as compared. | | Only later reports count. |

## Open findings

- **A silent endpoint costs 5 s, and a refusing one 10 ms.** One client cannot learn the health of
  10,000 endpoints. At 750 tx/s the p99 was 5.4 s with 30% refusing, 9.8 s with 15% refusing and 15%
  silent, and 18.3 s with 30% silent. Killed processes refuse, but dead machines are silent. [Hedging and
  preferred endpoints](resending.md) have since removed this cost.
- **Late receipts after a large backlog on four nodes.** After a 60 s pause at 3,000 tx/s, the p99
  from a block to its receipt was 108 s, at a load average above 120. At 750 tx/s it was 2.8 s. The
  guess is that 210,000 pending transactions saturate four starved APIs; it was not confirmed.
- **A wrong guess.** In one run 3,039 transactions never got an outcome, which looked like a defect of
  failover. The disk had filled while debug logging was on, and the drain ended at once, so their
  tasks had ended, presumably by a panic in the logger. A run without that logging lost none.
