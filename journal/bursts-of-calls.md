# A burst of calls repeated one read, and queued purchases expired

A model acting as a game studio found both. 5,000 concurrent calls after an idle period sent over 20,000 requests for the state.
Of 10,000 concurrent TypeScript purchases, 3,596 expired.

**Cause.** Each call read the state by itself. A TypeScript call fixed its expiry, and then waited for one of 128 prechecks.

**Fix.** In both SDKs, concurrent calls wait for one read. A TypeScript call takes one of 128 permits before it fixes its expiry,
and releases it before it signs.

**Tests.** Two in `web/sdk/test/load.test.ts`, and `concurrent_quotes_share_one_read_of_the_state`.

**Limits.** Sends in flight have no bound, since one would cap the rate of plain transfers. The Rust SDK still holds one
connection for each send (`known_issue_concurrent_sends_open_one_connection_each`).
