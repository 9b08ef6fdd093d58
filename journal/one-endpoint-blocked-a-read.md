# One endpoint blocked a read, or chose a wallet's account

Two models testing the clients found these.

| Case | Cause | Fix |
| --- | --- | --- |
| Empty pages with new cursors made every `getStatements` time out. | Pages did not have to be full, and one node could use the whole timeout. | Pages must be full, as in Rust. Each attempt has the read timeout, and the read three times that. |
| `findAccounts` failed while one index was down, and timed out on repeated entries. | A failure of the second node discarded the first answer. | The other nodes are asked once each, and their failures are only recorded. IDs must ascend. |
| A wallet linked itself to a stranger's account in 11 of 20 runs. | One index was asked, and it omitted the owner's account. | Several indexes are combined, and the command line also searches the newest 4,096 accounts. |
| `waitForBeacon` threw when its node restarted, and `waitForDraw` in a pause. | A failed read escaped. | Both repeat it, unless the caller must act: expired keys, a wrong clock, pruned data or an absent draw. Rust's `wait_for_settlement` had the same mistake. One endpoint could [still end the wait](one-endpoint-ended-a-draw-read.md). |

**Cost.** The first command of a new wallet reads up to 512 leaves. An account older than those stays hidden if every index that answers omits it.

**Tests.** `incomplete-answers.test.ts`, `endpoints.test.ts`, `client_completes_answers_that_omit_data` and `waits_for_a_settlement_through_failed_reads`. The scripts of the first four symptoms show no bug.
