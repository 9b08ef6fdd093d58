# A burst of calls repeated one read, and queued purchases expired

A model acting as a game studio found both. 5,000 concurrent calls after an idle period sent over 20,000 requests for the state.
Of 10,000 concurrent TypeScript purchases, 3,596 expired.

**Cause.** Each call read the state by itself. A TypeScript call fixed its expiry, and then waited for one of 128 prechecks.

**Fix.** In both SDKs, concurrent calls wait for one read. A TypeScript call takes one of 128 permits before it fixes its expiry,
and releases it before it signs. At most 384 calls built or sent at once, which [two bounds](steady-purchases-in-a-queue.md) have replaced.

**Failed attempts.** I first left the sends unbounded, to keep the rate of plain transfers. No purchase expired, but 6,108 of
10,000 ended `unknown`. With a bound of 1,024 and as many descriptors, 117 did: connections failed with `EMFILE`, and polls timed
out. With 384, all 10,000 applied in 128 s. Each figure is one run with four nodes and rounds of 2.5 s, on a busy machine whose
load was lowest in the last run.

**Tests.** Three in `web/sdk/test/load.test.ts`, and `concurrent_quotes_share_one_read_of_the_state`.

## Shared requests

That fix left three faults. A TypeScript client executed at most 768 calls in a round. The Rust SDK held a connection for each send
and each read, and ran out of 1,024 descriptors at 300 calls a second. In both, every call that met a new group read its key path.

**Fix.**

- From four running chunks, small sends are collected into one chunk, which uses the existing batch routes. The wait grows by 2 ms
  with each running chunk, so their number grows with the square root of their duration: about 50 with rounds of 5 s, and 175 in a
  pause of a minute. Each send keeps its own timeout and cancellation.
- Rust runs at most 128 reads of records at once. In both SDKs, prechecks share the concurrent reads of one record.
- A call that needs a key waits for the running read at the same node, and then usually has it. One read for all nodes would let a
  faulty node delay the others.
- The bound of 768 is gone. A TypeScript call waits only while 512 earlier ones have outlasted a round.

**Failed attempt.** With shared chunks and no bound at all, 1,238 of 10,000 TypeScript calls ended `unknown`, although all applied.
384 concurrent reads made each turn of the event loop so long that only 109 polls completed in 78 s, and the process held 1,000
descriptors. The shared reads and the bound on overdue calls followed from that run, and were not timed separately.

**Rejected.** Merging the requests to each node bounds nothing when a client has thousands of endpoints.

**Results.** One client with default options and 1,024 descriptors made 10,000 sponsored purchases on four nodes, and all applied in each
run. Each row is one run with a debug build, on a machine whose load was several times its cores.

| SDK | Round | Added delay of a request | Calls | Duration | Most descriptors |
| --- | --- | --- | --- | --- | --- |
| TypeScript | 5 s | None | At once | 54 s | 247 |
| TypeScript | 5 s | 150 ms | At once | 56 s | 204 |
| TypeScript | 500 ms | None | At once | 51 s | 201 |
| Rust | 5 s | 300 ms | At once | 29 s | 427 |
| Rust | 500 ms | None | At once | 6 s | 280 |
| Rust | 5 s | None | 300 a second | 34 s, and at most 5.4 s a call | 281 |

A Rust caller fixes the expiry before the precheck's queue. Before those reads were shared, a delay of 150 ms took 44 s of the
validity's 60. About 20,000 purchases at once over 300 ms would still begin to expire, with a proof and without a fee.

**Tests.** `bursts.rs` and `sends_that_share_a_chunk_reach_the_correct_node_of_five` in Rust; `load.test.ts` and `rotation.test.ts` in
TypeScript.

**Cost.** A busy client's send starts up to about 100 ms later. In a shared chunk, a transaction that a node refuses only for the
moment can wait a round for its next attempt, if every endpoint already has one. `send_with_events` shares nothing, because it reports
each response, and the load generator's sends must stay independent.

**Limit.** With 800 endpoints, which were ports of one proxy, all purchases applied too, but both SDKs reached 1,024 descriptors. A read
starts at a random node, and neither HTTP library bounds its idle connections over all hosts.
`known_issue_client_keeps_an_idle_connection_to_each_endpoint` shows that. A fix would keep reads within a few nodes, which gives a
lagging one more weight. It was not tried.

## Two regressions of the shared requests in Rust

A model testing that change found both on real nodes, without any fault.

- **A read inside a loop over 200 buffered reads waited for its whole timeout.** The permits belonged to the callers' futures, and the
  stream does not poll those while the loop's body runs. A read of a record now has its own task. The three locks by which calls share
  a quote, a key path and a cross-check had the same flaw, so a call now waits at most 3 s for one, and only if it needs that value.
  A lease for each permit was rejected, since every iteration of such a loop would wait for it.
- **A send panicked, or outlasted its timeout, if the runtime of another caller ended.** That caller had spawned the shared chunk.
  Polling the chunk from each caller would not help, because its timers belong to one runtime. Only calls in the same runtime now share
  a chunk or a read.

The tests are `reads_of_a_suspended_stream_block_no_other_read`, `suspended_holder_of_a_lock_only_delays_another_call` and
`only_a_send_in_the_same_runtime_joins_a_chunk`. A program with one runtime for each thread again needs a connection for each send.

The next model testing it found two older cases of that kind, which stay open.

- **Calls that sign for items finish in their order of start,** so that a cancellation covers the listing before it. One that its caller no longer polls blocked all later ones without end. They now fail after the read timeout. Overtaking it could let the listing beat its cancellation, and a task of its own would need a copy of the signer's secret key. The test is `known_issue_suspended_signature_for_an_item_blocks_later_ones`.
- **An idle runtime keeps its pooled connections and the permits of its cancelled reads,** so the reads of another runtime fail. That has no test. A pool for each runtime would fix it, and was not tried.
