# Does latency grow with the network, or with the test machines' density?

## Question

`cd89f561` had a p99 of 1.7 s on 64 emulated nodes and 3.0 s on 10,080 processes. The [roles of 10,000 validators](roles-at-ten-thousand.md) add only 20 ms of CPU time to a commit. Two suspects remain, and one machine with 32 cores can run neither: collectors with over 1,000 sockets, and hosts on which 42 processes verify each block at the same moment.

Three runs on 48 hosts of 8 cores separate them: 672 processes with 14 on each host, 672 with 42 on each, and 2,016 with 42 on each. All have groups of 400.
