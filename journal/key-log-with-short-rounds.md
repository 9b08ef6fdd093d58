# The key log with short rounds

## Problem

Only a header that carries its parent's state signature extends the key log, and groups retire only once their successors are logged. The beacon's shares leave when a block is final, but the state's only after its execution.
So if a height outlasts the round, rank 0 proposes before that signature exists. A model testing safety saw 10 of 433 headers with one, groups active 273 heights after their expiry, and verified reads of up to 30 s.

## Fix

While the signature would extend the log, every node treats its entry to view 0 as 1.5 network delays later: one hop for the shares, and one broadcast. The condition follows from the state, so all ranks shift together. No validity rule changed.

| Option | Why not |
| --- | --- |
| Only rank 0 waits for the signature | Ranks 1 to 4 propose 0.4 delays after it. A longer wait would lose to their headers, which lack it too. |
| A header carries an older ancestor's certificate | That changes which blocks are valid. |

One run each of the tester's script, with 8 nodes, `--wan` and 100 ms rounds, on a loaded machine and in a development build:

| Change | Headers with the signature | Groups overdue at the end | Exit at height | Slowest verified read |
| --- | --- | --- | --- | --- |
| [Key paths through gossiped certificates](proofs-in-a-pause.md) alone | 27 of 415 | 2 | 150 | 0.6 s |
| Also the later seal | 40 of 300 | 0 | 95 | 0.1 s |

## Cost

A height after a change of keys takes up to 750 ms longer, unless the round has that much time left, as it normally has with 5 s rounds. The script changes keys every few heights, and made 300 blocks instead of 415 in the same time.
An execution that is much slower at the group than at the proposer can still miss the wait, and the next height then waits again.

## Evidence

`short_round_waits_for_the_state_signature_only_if_the_key_log_needs_it`. The simulator does not model this wait.
