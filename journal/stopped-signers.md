# The diagnosis counted validators that had stopped

A model testing safety stopped 3 of 7 validators, and 2 more during the pause. `missing_count` was 1 while a quorum lacked 3, and operators choose by it who runs `recover`.
Collectors keep a signature after its signer has stopped.

| Option | Verdict |
| --- | --- |
| Collectors omit signers whose link is down | Votes arrive as row sums, so a collector has no link to most signers. |
| Collectors expire signatures | An aggregator keeps resending the sum that holds them. |
| The node that diagnoses also asks the signers | Chosen. Any stalled node already answers the query, so earlier releases do too. |

A signer that does not answer is absent. One that this node cannot reach is then absent too, which `max_seen_count` reveals.

That first fix missed the case in which the count matters. A model testing version 3 restarted two signers without their safety logs: they answered, and counted as present.
A report now says that its node's log is incomplete, and that node is absent from votes. The flag is the highest bit of the view, since the previous release cannot decode a new field or message.
That release skips such a collector's votes, and its own nodes set no flag. Not answering at all would have left no tally where every running node has lost its log.
`signer_that_has_lost_its_safety_log_is_absent_from_votes_and_still_collects` shows it.

`signer_that_has_stopped_since_its_signature_is_absent` shows the fix, and the finder's reproduction no longer shows the bug.

## Steps with over 128 signers

Each question may cost a dial, so both fixes covered only small steps, and a real network has none.

| Option | Verdict |
| --- | --- |
| Ask every signer | One API request would open 10,000 connections, and a few hundred such nodes would exceed every signer's 128 answers a second. |
| Take the median of a few reporters in each row | Five reporters have a faulty majority in 16% of the rows. Those rows would be absent, and too many operators would run `recover`. |
| Reports of links only decide who is not asked | Chosen. A signer is absent only if it fails to answer, or says that it cannot vote. |

Each asked signer reports the links of its row and its column. A node with an incomplete log tells its neighbours, which then omit it.
The question is a flag in the query's height, because the previous release bans the sender of an unknown message. Among nodes of that release, every signer is asked.

Faulty neighbours can still hide a stopped signer, which lowers `missing_count`, as their own withheld votes do. They cannot raise it.
A query takes one batch of 1.2 s for every 512 stopped signers, so `dervanta status` now waits for its end.

`large_step_omits_stopped_signers`, `counts_10_000_validators_exactly_and_asks_few_of_those_that_vote` and `false_link_reports_make_no_running_signer_absent` show it.
With 10 processes of a group of 300, of which two then stopped, the count stayed at 10 before the fix, and is now 8.
