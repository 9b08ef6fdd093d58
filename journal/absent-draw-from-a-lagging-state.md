# Rust reported a draw as absent from a lagging state

**Found by** a model testing the clients.

**Symptom.** `draw verify` of a closed draw exited with `not_found` if its only endpoint had been partitioned a few seconds before.

**Cause.** `wait_for_current_state` returns after `R + 4D` without a current state, so that prechecks work during a pause. Reads of draws took that as success.

**Fix.** `retry_draw_read` reports an absent or unfinished draw only from a state whose successor cannot have been final at the start of the call. Otherwise it continues until the read timeout, as TypeScript does.

**Test.** `does_not_report_an_absent_draw_from_a_lagging_state`.

**Cost.** At the start of a pause, such a read fails with `not_synced` or a timeout, unless it has `allow_stale`. A local clock that is ahead delays the answer by its offset.
