# The next start undid `dervanta recover`

## How it showed

Two models, testing consensus and the operator's tools, ran `recover` on a validator that had lost its log and had not run since. The command succeeded. At the start the node marked its log incomplete again, and the chain stayed paused.

## Cause

The command only cleared the mark. The node then found its own votes in the state, above the empty log, which is exactly the evidence that sets the mark.

## Fix

The command appends a record of its own, `Recovered`. While that is the log's last mark, evidence sets no mark. The node adds what it has found to the log instead, so it does not contradict at least those signatures. The final fence ends this state, and a copy of such a log is marked like any other.

Ending it at the next final block was the first plan. A node with an empty data directory passes many final blocks before it reaches the pause.

## Cost

The previous release cannot read a log with the new record, so it does not start on it until a compaction has dropped the record.

## Tests

`recovery_before_the_first_start_outlasts_the_evidence_in_the_state`, which also checks that a later rollback is detected, and `recovered_log_adopts_an_own_proposal` fail without the record's effect. On real processes the chain now resumes after one `recover`.
