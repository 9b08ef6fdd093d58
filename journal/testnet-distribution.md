# Distributing a test network

## Problem

A test network has up to 1,000 hosts, between which little can be copied. Hosts are killed, lose power and are replaced with empty ones.

## The genesis ledger

Measured once for 2,000 validators, 2 million accounts and 5 million items, with the development profile, on 6 threads at a load average of 53 to 74.

| Option | To copy | On each host | Result |
| --- | --- | --- | --- |
| Copy the ledger | 174 MiB | nothing | `--include-ledger`, for hosts with few cores and a fast link. |
| Rebuild the ledger from the seed | 2.3 MiB | 15 s, 61 s of CPU | The default. |
| Run `prepare` on each host | the flags | 30 s, 138 s of CPU | Works, since it is deterministic, but repeats the ceremony. |

## Safety logs of recreated keys

Reasoning: a host with an empty disk cannot tell a first start from a replacement.

| Option | Result |
| --- | --- |
| Always a complete log | Rejected: a replaced host could vote twice at one height. |
| Never a complete log | Rejected: a restart fence needs a quorum that votes, so the chain would not start. |
| A marker file | Rejected: it is lost with the disk. |
| A flag for the first start | Rejected: a script that repeats one command would pass it after a replacement too. |
| Ask 32 nodes whether a block exists, with `--lost-state` as an override | Chosen. If a block exists, a quorum has complete logs, so a late first start only waits for its fence. |

The gap is a host that is replaced while it reaches no other node, or before block 1, and is started without the flag.

## Resource figures

`bench` read `/proc`, which covers one machine. It now scrapes the nodes. Reasoning: the peak comes from `VmHWM`, because the peak of `getrusage` survives `exec` and would be that of a supervisor that has just rebuilt the ledger.

To check the socket count, 2,000 distinct loopback endpoints were mapped onto 4 real nodes, with 600 of them on a closed port. At 300 tx/s for 30 s, `bench` held at most 2,946 file descriptors (sampled twice a second), had no unknown outcome, and measured the 1,400 live endpoints. `status` took 0.35 s. Hosts that drop packets, and so cost a timeout, were not tested.
