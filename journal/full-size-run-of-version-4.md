# Version 4 on 10,000 processes

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

## Questions

One machine with 32 cores runs about 64 nodes at full load, so it cannot form a group of 400. `plans/full-size.toml` is first rehearsed there on 20 nodes. These questions remain:

1. **On 640 processes, 40 on each host,** the smallest such network with groups of 400. Does a key setup with 128 dealers finish under load and faults? Do a snapshot and the plan's blocks fit a host's disk and memory? A mistake costs 14 times as much at full size.
2. **On 10,000 processes.** What is the p99 in each phase, with collectors that really have 10,000 voters behind them, and with 100 chosen victims? Do joins, exits and new groups take effect, and does any answer conflict?
3. **On 200 processes with two cores each.** Do 30,000 tx/s hold, which would need 400 cores on one machine?

The first of these runs collapsed, and added a question for the same 640 processes: which of version 4's changes makes it slower than `cd89f561` on busy hosts? Each suspect gets a switch and a run of 60 s.
A third question followed from the second rehearsal: does the network recover sooner from a burst if a node that lacks CPU time opens no standby terms?

## The rehearsals found a regression

All runs had eight regions, 0.1% loss, an MTU of 1,500, cubic and the reference state. Each set of 16 hosts was a new allocation, and the same executable had a p99 of 4.6 s on one and 2.6 s on the next. Only figures from one allocation compare.

| 640 processes, 40 on each host, 3,000 tx/s | p99 | Block bytes for each transaction |
| --- | --- | --- |
| `ff5317c1` | Collapsed within a minute: views failed, and heights took 5 s | |
| With [fewer duplicates](data-path-at-high-load.md) | 4.6 s | 131 |
| `cd89f561` | 3.2 s | 92 |

Version 4 was faster than its predecessor on 64 emulated nodes and slower here. [Two rules](lanes-on-busy-hosts.md) repaired much of that. I did not run `cd89f561` again beside the final commit at this density.

## 10,000 processes

[Benchmarks](../docs/benchmarks.md#latency-at-10000-validators) has the figures. The rehearsal hosts had AVX-512 IFMA, and none of these 250 had it, which I learned only after they had started. At 26 µs for each signature, 3,000 tx/s would take 3.1 of a host's 8 cores before any other work, so I ran the plan at a third of its rates. A last phase at 3,000 tx/s confirmed that the hosts could not carry it, though the victims' backlog had already filled them.

- **Safety held.** There was no violation in 173,812 answers and 147,724 compared values, and no unexpected exit.
- **The hosts set the latency.** A host used 3.8 of its cores with empty blocks, and about 6 at 1,000 tx/s. A commit took 772 ms in the median, against 360 ms on 192 processes with two cores each. At 300 tx/s the p99 was still 2.6 s. How much of that is size, and how much density, remains unknown.
- **The run does not compare with that of `cd89f561`,** which had 3.0 s at 3,000 tx/s on other hosts, without churn or key setups.
- **The plan confounded two phases.** A key setup supplied half of the healthy phase's bytes. The only snapshot fell into the censors' phase, where 40 processes wrote 178 MB each to one disk.
- **Chosen victims took the hosts beyond their capacity.** No block came for 13 s, and the backlog then drained at 1,200 to 1,600 tx/s, in blocks of up to 4 MB with about 12,000 receipts. Over half of those bytes were thus duplicates. Busy nodes open no standby terms, which may have lengthened that gap. No run separates the two.

## 192 processes

The first run was on processors without AVX-512 IFMA, and applied about 26,000 of 30,000 tx/s. I released its machines before I had noticed that the load records were too large to copy, so it has no latency figures. The others were on processors with it.

There, 30,000 tx/s took 0.59 core for each validator, and only the upload came near its bound. At 55,000 it passed 100 Mbit/s, nodes answered 429 to a third of the transactions at least once, and 1.6% expired. Of those, 16,762 had last got 429, and 4,952 had missed a draw's close. The drain after 100,000 tx/s has no valid latency, because the generator itself sent late.
