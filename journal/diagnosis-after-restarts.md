# The diagnosis blamed running validators

A model testing the operator's tools found two cases on 13 processes. A variant of its script showed the third.

| During a pause | Diagnosis | Cause |
| --- | --- | --- |
| One validator stops, and another returns | `commit`, 8 missing instead of 1 | The returning one completes a prepare certificate. The others have voted skip in that view, and never commit. |
| All stop, and 6 start | At an observer, `prepare` with all absent | They have lost the beacon, and collect no votes. Their empty bitmaps counted as answers. |
| All stop, and 8 start | `prepare` with all absent, also at validators | They sign the beacon again, but by reading the aggregators forward no prepare vote for a block whose notarization they have lost. |

## Fix

A node took the waiting step from its own state alone. Now the answers to its query correct it, and no voting rule changes.

- A report has a flag for a missing beacon. If most answers have it, the same query goes on to the beacon's collectors. It does not start again, since a peer answers once a second.
- A query about a vote step also reads the later ones. The reason is the first step that lacks no signer of a later one.

Checking the node's own skip vote in `find_open_step` was rejected without a build: an observer has no votes, and it misses the third case.

## Cost and limits

- One member that votes skip without a notarization share turns `notarization` into `skip`, until a quorum runs.
- The correction needs a query, so the log of a node that nobody asks has the node's own step.
- Validators of d33159a set no flag, so an observer still shows the second case among them. By reading, a node of that release ignores the votes of a report with the flag.

## Tests

`validators_that_voted_skip_are_not_absent_after_a_late_prepare_certificate` and `observer_reports_the_step_of_restarted_validators` run real processes, and time out without the fix.
`waiting_step_is_the_first_that_lacks_no_signer_of_a_later_step` and `counts_beacon_shares_only_if_most_answers_lack_the_beacon` cover 300 validators.
