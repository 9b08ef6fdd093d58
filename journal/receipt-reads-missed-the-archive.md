# Reads of a receipt gave up before the archive

Two models, testing the clients and the history, read an old receipt from 13 endpoints with one archive. About half of the reads failed with "no receipt".

**Cause.** A pruning node answers `unknown`, not 410, and a read ends after 8 answers that data is missing.

**Fix.** An `unknown` with the cause `pruned` or `unavailable` now excludes that node without counting, as a 410 does. Nodes of the last release state no cause, so their `unknown` for a query with an expiry is treated likewise. `not_included`, `no_expiry` and `pending` still count. TypeScript's `verifyExpiry` had the same limit, and shares the fix.

**Cost.** Among nodes of the last release, a read of a transaction that no block includes asks every endpoint once, up to the read timeout. Rust reports these answers with the code `pruned` and HTTP status 200.

**Tests.** `client_completes_answers_that_omit_data` and `incomplete-answers.test.ts` use 24 such nodes and one archive. The history tester's script shows no bug. Dead endpoints still count toward the 32 attempts of a read.
