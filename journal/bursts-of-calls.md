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

**Cost.** One TypeScript client executes at most 768 single calls in a round. `sendTransactions` has no such bound.

**Limits.** In that last run, 727 connections still failed with `EMFILE`, and were retried. The Rust SDK holds one connection for
each send (`known_issue_concurrent_sends_open_one_connection_each`).
