# The SDKs treated two answers about pruned data differently

Models found both while they checked other fixes.

| Case | Cause | Fix |
| --- | --- | --- |
| Rust's `wait_for_settlement` retried until its timeout for a draw that finished before a relaunch. | A read that failed with `pruned` counted as transient. | The wait fails once every endpoint has answered `pruned` to one read. |
| TypeScript reported `no_receipt` when a node of `d33159a` answered `unknown` without a cause. | That answer had its own error class, with the code of a complete search. | It is `pruned`, as in Rust, and the class is removed. |

Ending the wait on any read that fails with `pruned` was rejected. In Rust that code outranks a connection failure, so one faulty endpoint could end the wait during an outage of the others.

**Tests.** `wait_for_a_settlement_fails_only_if_every_endpoint_has_pruned_the_draw`, and a case in `incomplete-answers.test.ts`.
