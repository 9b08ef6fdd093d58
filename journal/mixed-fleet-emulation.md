# Emulating unequal machines

## Problem

Every latency figure came from equal machines in eight even regions, each told its region. Shell wrappers around the node had shown that slow uplinks and disks matter: with a third of 15 nodes on 10 Mbit/s, the p99 at 9,000 tx/s rose from 2.7 s to 6.6 s (`cd89f561`, one run on eight shared cores). The wrappers needed `gcc`, `tc` and `nft`, and the report did not record what they had done.

## Decision

A plan has a `fleet` table. It is part of the plan's hash, so each record names it, and every machine derives the same classes from the seed.

| Property | Chosen | Rejected |
| --- | --- | --- |
| Regions | Sainte-Laguë apportionment, one node at a time. Equal weights give `i % 8`, so existing plans are unchanged. | A random sample: at 32 nodes, a region of 40% would have 10 to 16 nodes. Consecutive ranges: both archives would share a region. |
| Classes | One seeded order for each class's name | A prefix of the fault order: the 20% that crash would all be slow machines, which is the easiest case. |
| Uplink, loss and blocked connections | The emulator's router, which already sees each packet. It drops a SYN without ACK. | `tc` and `nft` in each namespace: further tools, and drops that the report does not count |
| Slow fsync | `--fsync-delay-ms`, in the node's file system layer | `LD_PRELOAD` needs a C compiler at run time. `dm-delay` needs a block device and real root for each node. |
| No AVX-512 | `--reference-verifier` | Masking CPUID needs a virtual machine. A second build changes more than the verifier. |

`--reference-verifier` also serves operators. The CPU selects a verifier that its authors label as alpha, and an operator had no way to avoid it after an advisory. It is off by default because batches take about three times as long.

## Limits

- `curve25519-dalek` still selects its own IFMA backend, so the emulated slow CPU is somewhat faster than a real one.
- The index's database does its own fsyncs, which are not delayed. Archives belong to no class.
- Load machines reach the API of a blocked node, because they also collect its stage times. A real endpoint list would omit that node.
