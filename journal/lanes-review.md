# Review of the lanes

A model that had written none of this code reviewed `crates/lanes`, the replica's use of it, `crates/transfer` and `node/src/lanes`.
The assumption was that 30% of the validators collude, and that guests and accounts cost nothing.

## Method

1. For each field of a message: find what bounds the memory, work and upload that it causes, for one peer and for all together.
2. For each limit that refuses a batch: ask whether faulty nodes can reach it at some correct nodes and not at others.
3. For each adaptive timer: ask who supplies its samples.
4. For each rule that suppresses a retry: ask whether the next block really must hold the entry.
5. Write a test for each suspected fault, and see it fail before the fix.

All figures are simulated. Unless stated, they are from the virtual network of `crates/lanes/tests`: eight regions, 100 Mbit/s uplinks, one seed, no TCP and
no CPU time. No real network was run.

## Faults

All are fixed.

| | Fault | Test |
| --- | --- | --- |
| 1 | Faulty proposals could fill a node's 40 MiB for one term. It then refused the batches of a prepared block, which every later view may have to repeat. By reading, doing that to a third of the nodes stops the chain until they restart. | `fetches_a_chosen_block_after_other_proposals_have_used_up_the_capacity` |
| 2 | Correct proposers went on naming a term that had equivocated, for which members might have no room. | `proposal_omits_a_term_whose_producer_has_equivocated` |
| 3 | A fetch ignored the segment's size, so one small proposal could fill those 40 MiB for the whole term. | `stores_no_more_than_the_size_of_a_segment_and_only_until_the_next_block` |
| 4 | A fetch ignored sequence numbers. A batch that no block can hold then suppressed the retries of its entries. | `does_not_report_a_batch_that_a_segment_names_at_another_sequence_number` |
| 5 | A dealing above 128 KiB stayed at the head of a producer's queue and blocked those behind it. It was never included, so it cost no bond. | `neither_checks_nor_relays_an_entry_that_fits_no_batch` |
| 6 | A successor could publish an entry before its term, and so keep it out of the next block. | `batch_of_a_term_that_has_not_started_keeps_no_entry_out_of_the_next_block` |
| 7 | A producer that had dropped an entry as covered ignored its retries for three heights. | `producer_takes_an_entry_again_after_the_lane_that_covered_it_equivocates` |
| 8 | A batch with a false predecessor ended a lane at one proposer without a proof, which left it incomplete for the term. | `node_whose_branch_ends_at_a_false_link_obtains_the_proof` |
| 9 | A burst for the group, batches beyond a gap, or duplicates could each make correct proposers incomplete. | See below |
| 10 | Peers and guests together made a node relay 89 Mbit/s. It is now below 20. | `limits_the_bytes_that_all_peers_together_have_a_node_relay` |
| 11 | 8 guests and 7 mesh peers drew 99 Mbit/s with requests for one batch. It is now below 30. | `limits_the_bytes_that_repeated_requests_draw` |
| 12 | Admission counts a transaction only for the free validity, but the entry node held and resent it until its expiry, up to a day. An account that empties its balance could so grow a node's memory far beyond the 16 MiB. | `releases_an_entry_with_a_distant_expiry_after_the_free_validity` |
| 13 | A lagging node cannot verify new batches, so it took running lanes for dead, and ended ones for live. Its heartbeats took over two rounds. | `includes_the_heartbeats_of_a_validator_that_stays_four_heights_behind` |

### Incomplete proposers (9)

A member expects what it verified 1.5 s before the seal time. A faulty producer gives its batches to 4 of 100 nodes, and the table
has the longest time until 96% of the correct nodes hold one. Nothing here is slashable.

| Attack | Before | After |
| --- | --- | --- |
| One batch; 30% silent | 1.41 s | 0.91 s |
| 20 batches of 125 kB at once | 2.29 s | 1.13 s |
| 250 small batches at once | 6.09 s | 0.99 s |
| 100 small batches, while the others hold 5 MiB that follow them | Over 10 s | 1.11 s |
| One batch, after 30% have advertised false tips and sent duplicates | Over 10 s | 1.49 s |

The last row has almost no margin, and the attacks were not combined. The tests first required every node instead of 96%. An early
version of the fixes took 1.6 to 2.2 s by that measure, which was not repeated.

A node now announces a burst no faster than pulls spread it, and tells 12 neighbours of a push from outside its tree. The last
row came from the pull delay, which any neighbour or guest could raise to 4 s with duplicates.

| Limit on the pull delay | Bytes received for each final byte, with pushes 500 ms late | Last row |
| --- | --- | --- |
| None | 1.23 | Over 10 s |
| `D / 3` plus the holder's response time | **1.85**, above the limit of 1.5 | Not run in this form |
| Geometric in the fraction of neighbours that pushed late | 1.27 | 1.84 s |
| The same from a quarter to three quarters, with the 12 statuses | 1.29 | 1.50 s |
| **That, with `D / 3` instead of `D / 2` for a holder in another region** | 1.29 | 1.49 s |

The first guess was that congestion always shows in response times. Pushes can be slow while responses are fast, and one node
cannot tell that from a faulty parent. Only the number of distinct late peers differs.

### Cost of the fixes

The small burst slowed the recovery from a partition of 35 s at 30 validators: the backlog took 8.7 s, and its test failed. The
allowed burst therefore grows during a pause.

From `dervanta-simulate study`, with 100 validators and one seed. The studies of receipts have 20 heights of 500 ms rounds.

| | Before | After |
| --- | --- | --- |
| Receipt p99, healthy | 1.62 s | 1.60 s |
| 30% crashed | 2.77 s | 2.93 s |
| 30% `censor` | 3.77 s | 3.66 s |
| 30% `withhold-batches` | 1.98 s | 2.08 s |
| Drain time of `Pause` | 2.99 s | 2.95 s |
| Drain time of `LongPause` | 22.9 s | **27.9 s**, one block more; the cause was not found |
| p99 of new transactions in `LongPause` | 16.6 s | 12.6 s |

The ignored test with 10,000 validators did not finish within 15 minutes on a loaded machine, so the changes are untested at that size.

## Two penalties that were not built

**Slashing for an invalid batch.** A batch's header commits to one hash of all its entries, so a proof needs the whole payload.
The offender would fill it to 128 KiB, and the evidence would then fit no batch and no transaction. A Merkle root or a new kind
of evidence changes encodings that clients read. The rule would also be free to evade: an entry of an account that does not exist yet
is invalid today and unprovable later, and a check height in the far future stops a lane just as well. An invalid batch gains
nothing over silence. It costs each node one verification in each block, and ends its term after four heights
(`producer_of_an_invalid_batch_loses_its_term_after_four_heights`).

**Ending a term whose entries are mostly unpaid.** An account sends each producer different transactions that together cost its
balance. Each producer's check is right, and seven eighths are unpaid (`one_balance_pays_for_at_most_one_entry_in_each_lane`). With
a transfer of the whole balance ahead of them, all are, for one fee. An attacker could thus end the correct terms at will and
keep the faulty ones. Judging entries against the state at the check height would be sound, but needs past balances in the state,
and a faulty producer evades it with the same transfer.

The harm is bounded instead. An unpaid entry gets no receipt and no replay entry, and does not raise the price. A producer that
pads uses only its own share of a block, and an entry beyond its window goes to other lanes. In a correct lane, accounts take turns.

## Tests of the known failures

| Failure | Tests |
| --- | --- |
| A poor account's entries in separate messages | `counts_the_fees_of_a_sender_over_separate_messages` |
| One account floods | `serves_players_while_a_few_accounts_fill_every_lane` |
| Free entries displace key setup | `free_and_invalid_entries_displace_no_other_kind_and_take_only_their_share`; fault 5 |
| A peer has a node relay a flood | `limits_the_bytes_that_one_peer_forwards`; faults 10 and 11 |
| Unverified entries fill the memory | `serves_a_small_sender_before_a_flood_and_evicts_the_flood`; faults 3 and 12. No test measures a process. |
| Guests cut off an observer | `serves_an_observer_while_guests_hold_every_subscription`, `relays_for_an_observer_while_other_guests_flood_its_source`* |
| A slow validator's heartbeats | Fault 13 |
| Unpaid entries grow the state | `account_below_the_fee_gets_no_receipt_and_no_replay_entry` |
| All clients resend | `recovers_after_every_lane_is_so_late_that_all_clients_resend`*, `duplicates_that_fill_a_block_do_not_raise_the_price`* |
| Tips precede a slow push | `slow_pushes_do_not_multiply_traffic` |
| One entry node takes the whole load | `carries_the_whole_load_of_one_entry_node`. Its producers are in random regions, not all in the farthest. |
| Every peer has pruned a batch | `node_that_waits_for_a_batch_starts_catch_up_once_a_peer_is_two_heights_ahead`* |
| Equal batches in consecutive terms | `late_observer_gets_the_equal_batches_of_consecutive_terms`* |
| A stricter version with full lanes | `bans_nobody_when_a_version_shrinks_the_windows_of_full_lanes`* |

\* Added by this review. It found no fault.

## Checked without a finding

Reading found no panic that a message can reach, no way to have a correct node banned or slashed, and no fault in
`crates/transfer`. A signer's key never changes and the form check has no version, so nodes at one height agree on a batch. The one
entry that can become final with a wrong signature is that of a validator whose key has left the state. It is a no-op.

## What remains

These follow from reading, and were not measured.

- A faulty producer and faulty proposers could make a node hold 40 MiB of one term; that limit is now five windows, or 12.5 MiB. Entries with many prizes take up to eight
  times their size when decoded, so several such terms can still exceed the 300 MiB of a validator. Storing batches encoded would remove the factor.
- Validators can keep one verification job busy at any node with valid entries that name it as their target.
- The limits on subscriptions, pulls and relaying are separate. With full lanes and all of them exhausted, they sum to over 100 Mbit/s.
- With as many accounts as a lane holds entries, an attacker competes with players in every lane for an eighth of the fees.
- Five of the eight producers are faulty 6% of the time. They can then appear full, so that each retry takes one path and waits a round.
