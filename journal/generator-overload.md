# The load generator in an overload

## Problem

On 12 load machines with 4 cores and 20,000 file descriptors each, the generator had a send lag of 1.4 s at 30,000 tx/s, and ran out of descriptors at 60,000. With 20 million accounts and 50 million items it needed 2 minutes to start. The report showed neither 429s nor why a transaction had no receipt.

## Reproduction

One `bench --new-players` offered 5,000 tx/s for 30 s to 4 local nodes, which could not take that. Loopback aliases in a private network namespace made them 200 or 10,000 endpoints. The machine had 32 cores and was shared, so only CPU time and counts mean anything. Each figure is one run of a release build.

| Endpoints | Descriptors before | After | CPU before | After |
| --- | --- | --- | --- | --- |
| 200 | 20,002, the limit | 3,881 | 37 s | 29 s |
| 10,000 | 5,159 | 3,629 | 77 s | 39 s |

The runs are not equal. The load average was about 30 before and 120 after, so the nodes applied 96,000 and 39,000 transactions. The later runs verified fewer receipts and resent more. Their p99 send lag was 1.1 and 1.6 s, which at that load says nothing about the generator.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| A rejected player tries a new node every second, and kept each idle connection for 20 s unless it knew over 1,000 nodes. | Only the run with 200 endpoints reached the limit. | A new player closes an idle connection within a second. |
| Each new player parsed and hashed every node's URL. | The 40 s between the two rows; URL parsing, `malloc` and page faults led the profile. | Players share the parsed URLs, and create a node's client at its first use. |
| Generating a request took the replay's lock, which a large block holds for a second or more. | Read in the code. A lookahead hid it only after the first stall. | The workload copies the balances, items and draws of its shard from each block. |
| Each signature expanded its key again. | Curve arithmetic was 25% of the profile, and 17% afterwards. | A cache of 100,000 keys. |
| Choosing a node made three passes over all of them. | 11% of the profile after the changes above. | Rejection sampling. It came after the table's runs and was not measured. |

We considered letting a player give up after a 429. That would cut the cost most, but the SDK does not behave so, and the nodes would see less than their real load. We also rejected delaying sends while descriptors are short, because that closes the loop. Such batches go through the shared client instead, and the report says so. That client needs one connection for each pending batch, so the bound is not absolute.

## On real machines

With 200 validators and the same 12 load machines, at `65aa26d`, the p99 send lag was 185 ms at 30,000 tx/s. At 60,000 it was 945 ms, and 1.1 s in the following drain, in which 1,658 transactions were diverted. A load machine peaked at 12,443 descriptors and 2.2 of its 4 cores, as a mean over 10 s. The remaining lag is probably the burst of receipts after each block; no load machine was profiled.

That run showed two more faults. The replay took 6 to 10 s for each block of 12 to 18 MB, so it fell behind and the report showed phases without blocks. It downloaded and replayed in turn. The two now overlap, which is not yet measured, and the report names the gap. In another run the replay reached the previous network on the same ports, and called its first block a violation. The first fix asked the node for its genesis after an invalid block. The next pair of runs still had four such violations, with 335 and 340 signers in a network of 200, probably because the old nodes stopped between the two requests. The replay now checks the genesis before it asks a node for block 1.

## Start

With 2 million accounts and 5 million items, the time to the first setup transaction fell from 62 to 27 CPU seconds, and from 23 to 12 s on four threads. Nearly all of it is the derivation of public keys, which also delays `prepare` and each host: `prepare` fell from 60 to 24 CPU seconds. These keys are no secret, so a variable-time table of 10-bit windows and one inversion for 4,096 points replace the constant-time multiplication. Copying the ledger into the model and hashing its tables now use all cores; those two were not measured separately. `prepare --include-ledger` avoids the derivation altogether.

## Transactions without a receipt

The guess was that they are purchases that missed their draw's close. With the last rejection of each transaction recorded, all 2,179 expiries of a `restart-all` run (14% of its load) and all 171 of a `censors` run on 10 nodes (0.7%) had `draw_closed`.

No promise is broken and no fee is paid. But once one node may hold the purchase, only the proof of its expiry ends the send, a minute later. A buyer who knows the close time could choose an expiry just after it.
