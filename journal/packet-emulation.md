# Measuring on a network that TCP can see

## Problem

Every published latency used `--wan`, which delays messages above the socket. TCP then had a round trip near zero and
no loss, so no figure included slow start, a small congestion window or a retransmission. The load generator also used
one client, which learned the working nodes within a few rounds. Both flatter the system.

## Options

Only the chosen ones were built.

| Option | Assessment |
| --- | --- |
| Model a congestion window inside `--wan` | It would test our model of TCP, and clients would still have no delay. |
| `tc netem` on veth pairs | The cheapest, but the test kernel is built without it. |
| One namespace for each region | Nodes of a region would have no delay or loss between them, and no uplink of their own. The regional trees would go untested. |
| **One namespace and TUN device for each node, and a router in user space** | Costs a supervisor process for each node. Partitions and silent crashes become packet drops for free. |

The namespaces run the unchanged `testnet start` and `testnet load`, so one plan and one report serve both one machine
and many. They are anonymous, so that a crash leaves nothing to remove. A namespace inherits the machine's congestion
control, which was BBR, so its route selects cubic.

A router thread owns some senders and writes straight to any receiver's device, which needs no queue between threads.
Lateness includes the time since the thread's previous pass, because a packet can also wait unread in its sender's device.

A client for each transaction would open 15,000 connections a second at 3,000 tx/s. A client for each batch of 10 ms
makes the same random choices with fewer, and `--batch-length` covers the range between.

## Baseline: the streamed data path

`5aef561` with the load mode of `8256e64`, and the SDK of that time. 3,000 tx/s, 5 s rounds, new players, cubic, an MTU
of 1,500 and eight regions. One run each, without a violation.

192 processes on 24 machines of 8 AMD EPYC cores, with the reference state. The machines' packets were delayed and dropped
in tunnels that use their cores, and processes on one machine had no delay between them. One host's record of the last row is missing.

| Phase | p50 | p99 | Failure receipts | Bytes received for each block byte | Batch requests for each node and block | Body stage, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1% loss, 75 s | 3.94 s | 6.66 s | 1.1% | 1.50 | 7.8 | 0.56 s |
| Then 30% killed, 60 s | 4.83 s | 8.11 s | 1.2% | 1.74 | 11.7 | 1.87 s |
| 1% loss, 60 s | 7.76 s | 17.2 s | 11% | 3.53 | 52 | 2.30 s |

`testnet emulate` on a shared machine of 32 cores, with 200,000 accounts:

| Nodes, phase | p50 | p99 | Bytes for each block byte | Batch requests | Late packets |
| --- | --- | --- | --- | --- | --- |
| 48, 0.1% loss, 60 s | 3.81 s | 6.57 s | 1.37 | 5.9 | 0.7% |
| Then 1% loss, 60 s | 18.8 s | 44.8 s | 4.82 | 86 | 3.4% |
| Then 0.1% again, 40 s | 6.09 s | 26.8 s | 3.87 | 74 | 16% |
| 32, 1% loss, 70 s | No outcome for 57% | | 6.63 | 111 | 9.6% |

## Cause of the collapse

`ss -ti` was sampled for 16 s, on peer connections above 50 ms that had sent over 100 kB.

| | 192 nodes, 0.1% loss | 32 nodes, 1% loss |
| --- | --- | --- |
| Samples | 957 | 1,130 |
| Congestion window in packets, p50 / p90 | 10 / 36 | 10 / 17 |
| Idle for longer than the retransmission timeout, which resets the window | 51% | 29% |
| With unsent bytes in the kernel | 4% | 42% |
| Their window, p50 | 21 | 12 |
| Time to send those bytes at that window, p50 / p90 | 292 / 620 ms | 721 / 1,587 ms |

So the links that carried blocks were near the initial window. Whenever one had a backlog, its kernel queue alone usually
outlasted the 250 ms after which the receiver requested the batch from another neighbour. The first copy was never
cancelled. Requests rose 7 to 15-fold with 1% loss, and batches were over 90% of all received bytes. CPU stayed below
0.09 core and uploads below 50 Mbit/s, so neither was the limit. This is correlation: no run changed only the timeout.

## Wrong guesses

- We expected 192 healthy nodes to miss the 7 s target. They met it, and only loss broke them.
- We expected a small network to do better. With 1% loss, 32 and 48 nodes did worse than 192. Presumably more of their
  links are long, but the emulator was also late in those runs.
- `testnet prepare --wan` looks as if it only selects timeouts. It also turns on the injected delay in every node, on top
  of a real one. `emulate` refuses it.
- A nice value of -10 does not protect the router from other users' builds. At load averages of 100 to 270, up to 45% of
  the packets were late and healthy latencies doubled. Two runs of 48 nodes at 3,000 tx/s with 1 s rounds also overloaded
  an otherwise idle virtual machine of 32 cores. The report therefore flags every phase with over 1% late packets.

## The generator's own traffic

In the first run on lanes (32 nodes, 1 s rounds), the emulator carried 1,134 MB in 30 s, of which about 250 MB was between
nodes. The replay asked a further node for the whole block every 50 ms until one download ended, and five nodes sent each
receipt. With one download for each block and [compressed receipts](resending.md#fewer-round-trips), it carried 677 MB.
The two changes were not measured apart.
