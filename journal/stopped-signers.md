# The diagnosis counted validators that had stopped

A model testing safety stopped 3 of 7 validators, and 2 more during the pause. `missing_count` was 1 while a quorum lacked 3, and operators choose by it who runs `recover`.
Collectors keep a signature after its signer has stopped.

| Option | Verdict |
| --- | --- |
| Collectors omit signers whose link is down | Votes arrive as row sums, so a collector has no link to most signers. |
| Collectors expire signatures | An aggregator keeps resending the sum that holds them. |
| The node that diagnoses also asks the signers | Chosen. Any stalled node already answers the query, so earlier releases do too. |

A signer that does not answer is absent. One that this node cannot reach is then absent too, which `max_seen_count` reveals.

Each question may cost a dial, so only steps with at most 128 signers are probed. **Larger steps still count stopped signers**, which
`known_issue_large_step_counts_stopped_signers` records. They would need aggregators to report their rows' links, in a new message.

`signer_that_has_stopped_since_its_signature_is_absent` shows the fix, and the finder's reproduction no longer shows the bug.
