# The repeat warning was lost within seconds

A model testing the clients paid 5,000 coins twice within 7 s without a warning. The outbox deleted every resolved submission when it stored another. It also deleted a proposal at its expiry, even if the last signer had sent it.

The outbox now keeps the last 100 applied submissions, hidden. A proposal past its expiry counts as one of them, unless a node proves that it failed or expired. A count needs no clock, and bounds the store, which each update reads whole.

The cost is one more question for a deliberate repeat, however old the first transaction is. A proposal that nobody sent also causes one if no node proves its expiry at the first attempt.

Tests in `web/explorer/test/requests.test.ts`: `a repeat warns after another transaction` and `past its expiry, a proposal counts as a repeat only if another party sent it`.
