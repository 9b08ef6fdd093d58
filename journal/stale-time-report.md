# A time report outlived its sender's correction

## How it showed

A model testing [time polls](time-polls.md) stepped four system clocks by two hours. One validator rebooted with that clock, was partitioned, and was corrected. 20 s later another rebooted with the wrong clock, and a one-hour draw settled.

## Cause

A report counted for 20 minutes, so validators that were faulty at different times added up to a third.

## Fix

A validator counts only if it was ahead in two consecutive passes, and thus at the moment between them. That takes a report's arrival for the time of its sending. A report that is delayed beyond its sender's correction still counts, as does a validator that is wrong at both queries and correct in between.

Dropping a report on disconnection would end every poll in a large network, whose idle connections close. An age that scales with the set would leave minutes there.

## Cost

A poll takes one more pass: 1 s more among four validators, and 7 to 11 minutes instead of 2 to 6 among 10,000, by calculation.

## Tests

`poll_does_not_add_up_validators_that_are_ahead_at_different_times`. On real processes the draw stayed open.
