# Accepted atomic groups expired in an overload

A model testing the core offered 5,000 groups of 16 transfers a second, from 40 accounts through four validators. The blocks' budget allows 2,185. Only 21% got 429, and 22 to 26% of the accepted ones expired. At 1,500 a second none did.

## Cause

Admission measures only the bytes in the lanes, and counts a [skipped group](skipped-groups.md) as served each time that a lane takes it. A block gives a skipped group no priority over a new one.

## Test

The bug is open. In `known_issue_accepted_groups_expire_in_an_overload`, 9,035 of 33,801 accepted groups expire.
