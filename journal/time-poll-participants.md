# Time queries had no budget, and exited group members did not poll

A model testing [time polls](time-polls.md) found both by reading.

## Cause

The consensus thread answered every query of a registered peer. Only members of the validator set polled, although a group can need the share of an exited validator, whose paused machine then refused every current proposal.

## Fix

A peer gets a burst of 17 reports, and then 2 a second. Every registered node polls, and only the reports of current validators count.

## Cost

Registered nodes outside the set also send queries while they ignore a step.

## Tests

`node_answers_time_queries_only_within_the_budget` and `registered_node_outside_the_validator_set_confirms_a_step_in_a_pause` run real processes. The second uses a validator that has not joined yet.
