# An exit took two or three key setups

A model testing groups queued three exits among seven validators. Each of the later ones took two key setups, and an ejection beside an exit also made that start again.

**Cause.** In a small network one departure makes every group unfit. New groups omitted only one validator, so those that started beside a fixed exit held the next one. Pending groups that hold it also fill the limit of twice `group_count`. An ejection discarded the groups for which an exit had waited.

**Fix.** Protocol version 5 has three rules:

- New groups always omit the first queued exit. They would do so one epoch later anyway.
- Pending groups that the first exit would make unfit are discarded, if too few others remain.
- An ejection that would discard the groups of the first exit waits for it, at most one lead time and an epoch.

The first rule alone was my first attempt, and left 140 heights for a lead time of 68. The forecast starts further groups between an activation and the exit, when the next exit is not the first yet. Deferring DKGs was rejected by reasoning: it does not help an exit that is requested later. Omitting validators that are long unseen does not help either, since the groups start before the validator falls silent.

**Tests.** `queued_exit_takes_one_key_setup`, `exit_that_is_requested_beside_pending_groups_takes_one_key_setup` and `ejection_waits_for_the_exit_whose_groups_it_would_discard` run versions 4 and 5.

**Cost.** Below 40 validators, a group can omit two of them instead of one. An ejection can come an hour later.
