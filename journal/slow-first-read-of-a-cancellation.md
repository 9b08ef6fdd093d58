# A slow first read reorders more calls

A model testing the clients found these on real processes. All are open, and no fix was tried.

- A cancellation whose first request took 4.5 s removed a listing that the same client had started five rounds later. Its bound is computed after the read. The test is `known_issue_slow_cancellation_removes_a_later_listing`.
- In TypeScript, a listing that waits for another item's slow listing inherits that call's minimum number, and replaced another client's later price. Rust has the same logic.
- `sendTransaction` does not record a cancellation from `signer.signOperation`, so the client's own slow listing replaced it.

The last two extend `known_issue_slow_first_read_outranks_another_client`, and have no test of their own.
