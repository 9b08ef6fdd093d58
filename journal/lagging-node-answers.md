# A lagging node denied records, and forgot transactions

Models that recorded histories and tested the API found the first two. A review of the source found the key path.

## Draws and groups that it had not seen

The proofs of draws and the key path need no synced node, because a proof never changes. Their `not_found` was served under the same
rule, although a missing block could have created the draw or activated the group. It is now `not_synced` unless the node was synced with
that state. A group whose term the state holds keeps its 404.

`/winners` already checked, but after the read, so a node that had just caught up could still deny a draw. It now reads again.
During a pause, a client cannot learn that a draw does not exist from these routes; `/v1/draws/{index}?allow_stale=true` still says so.

`archive_serves_and_proves_draws_that_have_left_the_state` expected 404 from a node that was not synced. It now applies a block first, and
`denies_a_draw_or_a_group_only_while_synced` checks both answers.

## Transactions that it had accepted

Admission and the router each hold a transaction for the free validity, which they counted from the node's tip. A node that was further
behind than that dropped it during the catch-up: `pending` became `not_found`, and in 2 of 4 runs the transfer expired.

The finder proposed counting from when the node becomes synced. But a synced node may lag by 15 s, and the router does not know that status.
Both now use `HoldPeriod`, which starts at the first block whose timestamp is less than a round before the admission. For a current node that is the next block, as before.
An entry takes 16 more bytes in each of them. A node whose clock is far ahead holds entries longer, within the limits of the pending set.

The tests are `holds_a_transaction_for_the_free_validity_after_it_has_caught_up` and `counts_no_block_from_before_the_admission_against_the_free_validity`.
The reproductions of both finds no longer show them.
