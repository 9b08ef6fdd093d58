# A bug that has a test and no fix

It has not had a real attempt yet. These are notes for one.

**A quorum that starts with clocks ahead** settles open draws at once. A model testing finality showed it with three of four validators, two hours ahead. To those three it is a restart after an outage of two hours. Limiting the step of a timestamp would reopen [late sales](backdated-block-after-pause.md). A node could compare the system clock with its own last run within one boot, which covers a restart of the process but not of the machine. The correct node's diagnosis also blames its own clock. The test is `known_issue_quorum_that_starts_with_clocks_ahead_finalizes_a_future_timestamp`.
