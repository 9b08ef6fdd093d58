# What a client believes, and when it changes node

The rules for sending have since changed; see [resending.md](resending.md).

## Problem

Up to 30% of nodes lie, stall or are dead. Receipts, expiries and records have proofs, but three answers do
not: "refused", "pending" and "not found". A wrong `Refused` is costly, because the user signs again and
pays twice. The options below were compared by reasoning; only the section with measurements is measured.

## Refusals

| Option | Assessment |
| --- | --- |
| Believe one node | Wrong for up to 30% of first attempts. |
| Check the cause against certified state | Sound for a bad signature or an unknown sender. Unsound for the fee: a transaction that already executed can have emptied the account, and its resend would be "confirmed" as unable to pay. It also costs one read for each transaction that a faulty node refuses. |
| More than 30% of the endpoints agree | Includes an honest node, but takes 181 requests with 600 endpoints. |
| The same, capped at 8 random endpoints | Chosen. All 8 are faulty with probability 0.3^8 = 6.6e-5. |

After any sign of acceptance, including a timed-out submission, only a proof or the timeout ends the wait.
The cost is that an invalid transaction that meets a stalled node ends as `Unknown` or `Expired`.

The API reports a wholly refused batch with only the first transaction's error. Giving that error to the
others would name wrong causes, so they are submitted again one by one.

## Pending

A node can drop a transaction and call it pending. Sending to several nodes at once would hide that delay,
but multiplies admission work for every transaction. The client starts with one node, and
[resends](resending.md) when that is late. Unless it prefers one, the next node is a random one of
those with the fewest recent failures: with `index + 1`, the load of a failed range of
nodes would all reach one neighbor, after a walk through the whole range.

## Not found, and expired

Tables are dense, so a certified count proves absence. An ID does not reveal its expiry, and every other
height has a valid exclusion proof for it. A lookup by ID therefore never reports `Expired`; only a send,
which has the body, does.

## Measurements

600 mock nodes, 12,000 transactions a second for 20 s, batches of 30, one client thread, test profile, on a
shared 32-core AMD EPYC with a load average near 32:

| Run | Client CPU | Pairings | Batch latency p50 | Maximum |
| --- | --- | --- | --- | --- |
| 1 | 8.9 s | 5 | 3.8 s | 8.2 s |
| 2 | 9.0 s | 4 | 5.5 s | 11.7 s |
| 3 | 8.2 s | 5 | 3.4 s | 6.7 s |

That is under half a core, so the JSON proofs and the linear scan of endpoints were left as they are. The
latencies include the mocks, which share one lock, and say little about real nodes.

## TLS

reqwest's default provider, aws-lc, builds without cmake but took 70 s with two jobs (95 s of CPU) in a
release build. The alternative is `rustls-no-provider` with ring, which was not built. By reasoning, Cargo's
feature unification would then require every other reqwest user in the workspace to install a provider
first. Integrity comes from the proofs, so the client has no TLS. The cost is that requests are not private,
and that a node behind an HTTPS-only proxy is unreachable.
