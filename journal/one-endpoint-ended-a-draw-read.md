# One endpoint ended a read of a draw

A model testing proofs found two cases in TypeScript.

| Case | Cause | Fix |
| --- | --- | --- |
| In a pause, one endpoint's error with the code `clock_behind` ended `waitForDraw`. | The wait compared only the code, which a node chooses. | Only the client's own check counts, as in Rust. |
| One correct endpoint that lagged by a few blocks made `waitForDraw` throw `not_found`, and `verifyTickets` throw `draw_not_closed`. | A proven state of up to 25 s ago was taken as current. | Such an answer needs a state that includes every block that was final at the start of the call, as `getWalletAccount` already required. |

`verifyDraw` and `exportPlayerProof` had the second mistake too. So did Rust's `wait_for_settlement` and `verify_draw`, by reading the code; they now use `retry_lagging_read`.

**Cost.** The error for a draw that really is absent or open can take until the next block. In a pause, TypeScript reports a failed read instead. `allowStale` skips the wait.

**Tests.** `lagging-node.test.ts` and `incomplete-answers.test.ts`. The two Rust calls have no test with a lagging node.
The finder's scripts show no bug.
