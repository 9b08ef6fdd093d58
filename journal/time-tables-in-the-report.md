# The testnet report shows where the time goes

The table of [`ff5317c1`](where-the-time-goes-at-ff5317c1.md) needed a patched node and two scripts, so it could not be repeated after each change. `testnet report` now writes it for every run.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How a node reports its stages | One debug event for each height, which only a planned host enables | A buffer behind the metrics port, which a stalled node does not serve and a killed node loses. The existing histograms have no heights and no last validator. |
| Which heights a host keeps | The 320 of lowest hash, shared by the phases, with sorted times | All 960 of 8 minutes are 230,000 times for each host, with under 1 byte available for each. Every eighth height would share the period of epochs and terms. |
| How threads are measured | `/proc`, every 10 s and at each phase boundary | Counters in the node, which an earlier release lacks |
| Which phases give the CPU time of a height and a transaction | Those without a step, fault, flood, stall or backlog | My first version included phases with a backlog, whose high rate would dominate the fit. |

`procfs-core` refuses `/proc/net/snmp` on a kernel without UDP-Lite. The first real run therefore showed 0 segments, and the host now reads the TCP row itself.

## Costs

These are single measurements on a busy Xeon with 32 cores.

- A validator's log thread took 0.025 ms more for each height than that of `ff5317c1` in the same network. The replica also formats the line and reads the process's CPU clock six times, which I did not measure separately.
- A host with 26 validators used 1.2% of a core for everything, most of it for the polls and scrapes that it had before. In a profile, reading `/proc` was about an eighth of that.

The size of a host's record was estimated for 40 validators, 12 phases and 8 minutes, from real records of 960 validators and synthetic stage times. After `xz` it is 67 KiB without the new part. With it, it is 133 KiB if the validators spread over 60 ms, 172 KiB at 600 ms and 208 KiB at 6 s. A load record is unchanged, and is larger: 300 kB for 104,000 transactions of an overloaded run.
