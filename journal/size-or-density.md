# Does latency grow with the network, or with the test machines' density?

## Question

`cd89f561` had a p99 of 1.7 s on 64 emulated nodes and 3.0 s on 10,080 processes. The [roles of 10,000 validators](roles-at-ten-thousand.md) add only 20 ms of CPU time to a commit. Two suspects remain, and one machine with 32 cores can run neither: collectors with over 1,000 sockets, and hosts on which 42 processes verify each block at the same moment.

Three runs on 48 hosts of 8 cores separate them: 672 processes with 14 on each host, 672 with 42 on each, and 2,016 with 42 on each. All have groups of 400.

## Result

These are single runs of `9d59d59c` without LTO, on virtual EPYC cores with AVX-512 IFMA. They had the reference state, 3,000 tx/s from new players, 500 ms rounds, eight regions with 0.1% loss, an MTU of 1,500 and cubic. Each measured 25 s.

| Processes | On each host | Idle CPU of a host | Commit, p50 (s) | Receipt, p50 / p99 (s) | Block bytes for each transaction |
| --- | --- | --- | --- | --- | --- |
| 672 | 14 | About 60% | 0.40 | 1.06 / 1.53 | 98 |
| 672 | 42 | | 0.69 | 1.97 / 3.00 | 152 |
| 2,016 | 42 | 1% to 16% | 0.96 | 2.87 / 4.72 | 153 |

**Density alone doubles the wait.** With 42 on a host, the replica's thread ran for 17 ms in each second and waited 231 ms for a core. With 14 it ran for 27 and waited 33. Killing 30% of the 2,016 *lowered* their p99 to 2.5 s. All processes of a host verify and execute a block at the same moment, so a millisecond that every node spends before its vote costs five.

The runs also showed what 64 emulated nodes had hidden:

- **Share keys took a quarter of the CPU.** Every member [derived those of all its groups](invalid-signature-search.md) during its first minutes, for 33 to 41 ms in each second. Only 8 members of 400 collect, and now only they derive the keys in advance. A backup derives them when it meets an invalid share, and so does a primary in a group's first 20 s.
- **Slowness multiplied traffic.** Blocks held half as many bytes again for each transaction, because late forwards were repeated to other lanes. Each node also received 36 tickets of standby lanes for each block.
- **The hosts' own networking is expensive.** Its tunnel and system processes took 1.2 of the 8 cores.

The first guess, that a collector's sockets cause the delay, remains untested, because saturated hosts hide it.
