# When a client sends a transaction to further nodes

## Problem

The client used one node at a time, and left it after an error or after 7 s. A silent node cost a 5 s
timeout, a node that was catching up cost 7 s, and a withheld receipt cost 12 s. With 10,000 endpoints the
client met a new faulty one in 30% of its attempts, so these costs added up. A resend is safe, but each
holder verifies and forwards the transaction, so resends must not multiply the load of a slow chain.

## Options

The rejected options were compared by reasoning and not built.

| Option | Assessment |
| --- | --- |
| Always submit to several nodes | Multiplies the admission and forwarding work of a healthy chain. |
| A shorter request timeout | Cancels answers that are only slow, and each timeout rules out `Refused`. |
| Resend at a fixed time after the predicted seal | Resends everything whenever finality is slower than predicted. |
| Resend when a transaction that was sent later is final | Needs no clock, but a client with one transaction never sees that. |
| Hedge a submission after one network delay | Chosen. The delay grows with the mean submission time. |
| Leave a node whose stated height is 2 below the verified one | Chosen. A lag of 1 is normal just after a block. |
| Resend once the due block is known to be final | Chosen. A pause gives no such evidence. |
| Prefer up to 256 nodes that delivered receipts | Chosen. Only a sole holder counts, since a node that drops transactions can prove what another forwarded. An empty block evicts none, or each faulty proposer would empty the set. |

## Measurements

40 validators with `--wan` and 5 s rounds, development profile, on a shared 32-core AMD EPYC guest at a load
average of 22 to 126. Each node had 250 URLs, which gave 10,000 endpoints. Seven shards of `testnet load`, at
100 tx/s each, ran seven clients on the same chain at once, so a row compares them on the same blocks. A
temporary switch disabled rules. "No rule" has only the concurrent attempts and the new pending timeout.

Each cell is the p99 in seconds of one phase of one run; 30% of the nodes are faulty. The healthy row omits the
last three rounds, which wait through the next fault.

| Phase | Length | Before | No rule | Only hedge | Only lag | Only due block | Only preference | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy | 35 s | 6.1 | 6.1 | 6.0 | 6.0 | 6.0 | 6.1 | 6.1 |
| Silent (SIGSTOP) | 50 s | 16.2 | 15.9 | 7.0 | 15.7 | 15.9 | 10.7 | 6.5 |
| Killed | 35 s | 6.9 | 6.9 | 6.8 | 6.9 | 6.9 | 7.0 | 6.9 |
| Restarted | 35 s | 6.5 | 6.4 | 6.5 | 6.4 | 6.4 | 6.5 | 6.5 |
| Cut off from their peers, at first | 15 s | 29.8 | 25.7 | 25.5 | 13.1 | 14.0 | 13.0 | 10.9 |
| Cut off, and so lagging | 45 s | 21.7 | 14.1 | 22.1 | 6.3 | 12.5 | 6.3 | 6.3 |
| `drop-transactions` | 80 s | 28.1 | 27.5 | 28.4 | 27.6 | 26.7 | 21.0 | 21.0 |
| `random` | 60 s | 14.3 | 13.8 | 13.6 | 14.2 | 12.2 | 11.3 | 11.4 |
| `false-api,invalid-votes` | 60 s | 22.2 | 17.3 | 13.1 | 16.0 | 15.0 | 10.2 | 9.9 |

- In the last row, the p99 from a block's timestamp to its receipt fell from 14.5 s to 2.9 s.
- `drop-transactions` drew three empty blocks in a row, so no client could have been below about 21 s.
- Restarted nodes caught up too quickly on this small chain to delay anything. The cut-off nodes stand in for them.
- A hedge does not apply to a lagging node, so the 8 s between "No rule" and "Only hedge" in that row is
  presumably chance: the p99 moves by a whole timeout when 1% of the batches need one more attempt.
- The monitor distrusts liars by index, so it reported the false answers of their other URLs as violations.
  Every violation named such a URL.

A pause of 40 s at 3,000 tx/s, on 16 validators with 10,000 URLs, one run of each client:

| Client | p99 of the sends in the pause | Full blocks in the drain | Forwarded bytes for each node and block after the heal | Peak open files |
| --- | --- | --- | --- | --- |
| Before | 46.3 s | 2 | 1.53 MB | 2,242 |
| After | 47.3 s | 2 | 0.91 MB | 2,966 |

The block size limits the drain in both. Before the pause, forwarding took 72 kB for each node and block with
either client.

## A client that never caught up

A memory measurement on 8 nodes shared 6 cores with another network during its rush of 12,000 tx/s. The client fell behind, and stayed behind after the cores were free: 1,056,289 of 2,730,000 transactions had no outcome, although the blocks' total size matched the whole load. No test had starved the client.

To reproduce it, a devnet of 8 and `bench --rate 3000 --duration 180s --rush 12000:5s:60s` share 4 cores, and from 12 s to 90 s the bench gets a seventh of one core. About 8,000 chunks are then in flight. Reasoning: served all at once, each request exceeds its timeout of 5 s, and its work is repeated at another node.

| Variant | Without an outcome at the end, of 1,080,000 |
| --- | --- |
| `7233b56` | 985,635. An earlier run with 16 cores had caught up 35 s after the starvation. |
| Cheaper late receipts (`12204a7`) | 980,910 |
| Both changes | 0 and 0 |
| **At most 128 concurrent retries** (`d24377f`) | 0 and 0, about 100 s after the starvation |

The first guess was the node. A profile showed 70% of the CPU in its client threads, which rebuild a block's Merkle tree for each request that is more than a few blocks late. Keeping the upper levels of each tree cut a request for 30 old receipts from 8.8 to 9.8 ms to 5.4 to 6.9 ms. That did not help the client, alone or with the limit, so `dd5e900` removed it.

First attempts are not limited, so a backlog of retries does not hold back a new send. A retry gives up its permit when the node answers `pending`, since a crash of 30% fails about 150 chunks at once, and these must not wait a round for each other. 128 was the only value tried.

A review noted that a faulty node can hold a permit without a penalty: it claims an outcome, and then answers the poll with `unknown` just before it is late. If every retry met such a node, a client would retry about 25 chunks a second (computed). [Such a node is now avoided](held-retry-permits.md).

The `liars` schedule on 100 processes then had a p99 of 22.8 s, against 12.8 s before the limit. Three more pairs, side by side, gave 11.8, 12.3 and 17.8 s with the limit, and 12.6, 13.7 and 9.6 s without it. Each run has other proposers and only about 20 blocks, so these neither show nor exclude a cost.

## Limits

- With 40 nodes behind the URLs, these runs do not show how 256 entry nodes among 10,000 bear the load.
- A node that lies only after it is preferred delays the batches of about one round, and so does each new
  node that the client tries in its place.
- The budget belongs to one client. Many independent clients are limited only by the widths and the doubling
  timeout: by reasoning, 5 submissions of a transaction in a 40 s pause, against 6 before.

# Widening by time alone

This replaced the due block, the preferred nodes and the token budget above.

## Problem

Those rules need history. A new player has no preferred node and no other receipt, and learned of a dropped transaction
only a round and two seconds later. With short rounds that is several times the whole latency.

Lanes changed the cost of the first rejected option: a node that has seen a transaction in a lane does not forward it.

| Option | Assessment |
| --- | --- |
| Five nodes at once | Saves a second when the first node lies, but all five forward every transaction. Not built. |
| **One node; five after 1 s, or three and then five at 250 ms steps while none accepts** | Chosen. It needs no prediction, clock or shared state. |
| Ask other nodes whether they have seen the transaction | A liar says yes, and the question costs as much as the submission. |

A node no longer delivers as the sole holder, so the preference had no evidence left, and was deleted.

## Costs

- A healthy send takes five submissions and five polls. To keep five nodes from each sending 128 proofs, a further node is
  polled for 8 transactions until it is the first to prove one.
- When lanes stall, all five nodes hold the transaction and retry it. After 40 s of 2 Mbit/s uplinks, forwarding was 70%
  of the nodes' traffic. The nodes' retries therefore need a budget of their own.
- The old SDK was not compared with the new on one data path.
- In a browser each send would hold a connection to every endpoint, so all but two polls to a node share one request.

## Polls that held every permit

A busy client has 384 permits for accepted transactions, and at first an attempt kept its permit until the receipt. The
`censors` schedule showed the cost: it passed, but 7% of the transactions expired. The history had the cause. A
transaction whose first node was the censor got no second node for up to 7 s, and by then correct nodes refused it.

| Client | Expired of about 25,500 | p50 | p99 |
| --- | --- | --- | --- |
| Every attempt polls | 1,744; 1,726 | 4.61 s; 4.86 s | Infinite |
| Above 256 permits in use, an attempt ends after its submission | 0; 40 with another seed | 3.56 s; 3.90 s | 7.19 s; 7.85 s |

Each run had 4 nodes on loopback with one censor, 5 s rounds and one client at 300 tx/s, on 32 cores with a load average of 60 to 200.
The price is that a busy client always submits five times. A chunk without standby polls can also wait the pending
timeout for its receipt, although its transaction is in the next block.

The first guess was wrong: that purchases which no producer takes any more use up the entry node's retry budget. A
simulated test with 10% such entries and three censoring producers had a p99 of 6.28 s, and 6.19 s with a second budget
for late retries. That change was discarded.

## Wrong refusals

A node one block behind refused a new account's first payment, and a single endpoint was believed. Comparing the refusal's
height with the verified one fixes that for the client that created the account, but not for a second process. So a refusal
must also be repeated a second after the start, which delays every true refusal by that much.

A node answered a wholly refused batch with only the first error, so the client asked again for each transaction. Those 127
requests outlasted the hedge delay, and a cancelled attempt rules out a refusal: the client reported `unknown`. The node now
collapses a batch only if all codes are equal, which deleted that code. An entry with enough refusals stops widening, or overlapping
attempts would postpone its refusal for ever.

## Fewer round trips

One request that submits and waits was considered and not built. The poll reaches the node at most 280 ms after the
submission, and no receipt exists that early, so it is not on the critical path. The hedge also needs the early acceptance.

Two other round trips are on it. A send now starts at the node of the last read, whose connection is open. Responses above
8 KiB are compressed, so that more proofs fit a new connection's first window. Neither gain in latency was measured.
