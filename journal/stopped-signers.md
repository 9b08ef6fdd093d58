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

Each question may cost a dial, so only steps with at most 128 signers are probed. **Larger steps still count stopped signers**, which
`known_issue_large_step_counts_stopped_signers` records. They would need aggregators to report their rows' links, in a new message.

`signer_that_has_stopped_since_its_signature_is_absent` shows the fix, and the finder's reproduction no longer shows the bug.
