# Review of protocol version 2

A model that had written none of the code reviewed it. The assumptions were that 30% of the validators collude, and that every key
whose bond has unlocked is public.

## Method

1. For each use of a beacon: list the inputs, and find when each becomes final.
2. For each signature or root that a verifier accepts: find who supplied the time and the root against which it is judged.
3. Read the migration, the ledger and the membership for state that depends on a node's own tip, for panics that a block can
   reach, and for writes that a failure does not undo.
4. Extract every Rust test function at `5491069` (602) and at `4d457e0` (781), compare them by name, and read the differences of
   the changed ones. Compare constants and durations outside test functions separately, since two weakened limits were there.
5. Write a test for each suspected fault, and see it fail before the fix. The exceptions are marked below.

## Faults

All are fixed.

| | Fault | Test |
| --- | --- | --- |
| 1 | Unbonded validators could anchor a forged snapshot at a node with a current `--checkpoint`. | `forged_recent_block_below_the_checkpoint_anchors_no_snapshot` |
| 2 | `--checkpoint-url` did not constrain block catch-up, and an archive never requested it. | `checkpoint_url_exposes_a_forged_recent_block_also_after_a_restart`* |
| 3 | With no option, a new node on an old chain followed any blocks of the genesis validators. | `only_a_validator_of_a_stored_tip_starts_without_a_current_checkpoint`* |
| 4 | Repair accepted a certified block that the stored chain does not name. | `refuses_a_certified_block_that_its_stored_child_does_not_name` |
| 5 | A node with a tip of version 1 checked a pinned block above it with the signature tag of version 2, and banned its correct sender. | `does_not_blame_a_peer_for_a_true_block_of_version_1_above_the_tip`* |
| 6 | A node that changed only the unproven `group_id` of a version 1 beacon made a true draw proof fail as forged. `beacon verify` printed that ID as verified. | `continues_from_different_tips_with_the_stored_history` |
| 7 | A delayed listing still replaced a newer price, if neither had a sequence number and both expired over 60 heights ahead. | `listing_without_a_sequence_is_limited_to_the_validity_of_format_1` |
| 8 | A node that started in a pause followed a backward step of 4 hours, and ignored its reversal 10 s later. | `reverts_a_backward_step_with_the_wall_clock_after_a_start_in_a_pause` |
| 9 | A read of an account far beyond the table panicked, so one `GET` could abort a release build. An optimization had moved the read of the key before the check of the ID. | `ids_far_beyond_the_tables_are_unknown_to_reads_and_operations` |

\* Found by reading. The test was written with the fix, and was not run without it.

Reading missed fault 9, which was committed after that file had been read. The OpenAPI test exposed it.

### The node's own tip (1 to 4)

The node took its own tip as a root of trust, and aged it by the tip's timestamp. But consensus judges no key's age, so whoever
holds the keys of an old tip supplies the next block, and with it that timestamp. One forged block dated at the checkpoint made the
genesis validators count as bonded. A snapshot that they anchor can set any `epoch_length`, so a second one can skip the checkpoint's
height, which was the only height at which the history was compared. The test shows the first step; the rest is from reading.

| Option | Result |
| --- | --- |
| Let catch-up judge the age of keys | A chain could not resume after a long pause. |
| Download a checkpoint before the start | After a pause the URL's own node is also down, so no node would start. |
| Download one at every start | Every restart would depend on the URL, also with a recent tip. |
| Follow the chain, but serve nothing until an operator confirms it | Every long pause would take down every API. |
| **Trust the tip only once it has reached each of the operator's checkpoints** | Chosen. The others were not built. |

A marker file in the data directory keeps the requirement across a restart. Without it, a supervisor would restart the node on
the forged tip, whose timestamp is recent. A node with an expired state and no source of checkpoints refuses to start, unless it is
a validator of a stored tip: only those are needed to end a pause. They, running nodes that were cut off for an evidence period,
and nodes whose URL does not answer remain exposed. [guarantees.md](../docs/spec/guarantees.md) says so.

### Listings (7)

An item stores at most the sequence number of 61 heights ahead, so that its owner can always replace a listing. Two listings
ordered by later expiries both exceed the stored value, so either order applied. `select_expiry` returned 120 heights at 500 ms
rounds, which made that the default for `Signer::sign_operation`. Such listings now have the validity of format 1. Removing the cap
instead would have kept an owner from cancelling for up to a day.

## Checked without a finding

| Use of the beacon | Why no input can follow it |
| --- | --- |
| Group of a height; ranks; backup collectors | They read the groups and the validator set of the parent state. |
| Members, dealers, start of a DKG, positions, regional rows, producers | They run before the header's segments, its signers and every entry. |
| Winners | The closing block is final before any share of the next beacon leaves. |
| The upgrade block | Its version can be chosen after its beacon, but it samples nothing, and both versions select the same winners. |

`random_entries_keep_invariants_and_steer_no_sample` compares each random block's samples with those of an empty block, with periods
of 1 to 20 heights. 500 seeds (40,000 blocks) passed in 100 s; 12 run by default. Starting DKGs after the entries makes it fail. A
wrong guess: pruning the registry before the parent's signers are recorded looked like a panic at an `epoch_length` of 1, and no seed showed one.

`upgrade_after_any_height_keeps_coins_winners_and_key_paths` upgrades the stored chain at each of its 55 heights. It found no
lost coin, no difference between a restored and a continuous state, and no missing key path.

Primary collectors are ranked by a seed that is known for all future epochs, and validator IDs are sequential. An attacker can thus
bond until it gets an ID that ranks first in a chosen epoch. That takes thousands of bonds for each seat, and costs the chain one
retry, so it stays.

A downloaded block keeps the lane batch signatures of its sender. No node reads them from a final block, and their producer's key
may have left the state, so they stay unverified.

A quorum that starts with clocks ahead moves the chain's time. Nothing distinguishes that from a pause, so it is a stated assumption.

The frozen rules of version 1, the index and most pages of the explorer were not read. The TypeScript SDK's
verification was read, and its tests were not run.

## Tests of the released wrong results

Each wrong result that was known at `5491069` has a fix, and a test that by reading the released behaviour would fail. None was run
against the released code, whose interfaces differ. The clock step has only unit tests of the filter. No automated test steps the
clocks of real processes; [node-clock.md](node-clock.md) has one manual run.

## Tests whose limits changed

| Test | Change | Verdict |
| --- | --- | --- |
| `replaces_all_of_4_validators`, also with one group | 100 to 120 heights | Stricter. They took 47 heights, and take 103 and 107 now that samples omit one validator at a time. The margin fell from 113% to 12%. With 50 validators it is 203 and 276, under the same bound. |
| `random_schedules_are_safe_and_recover` | 5,000 to 1,000 seeds | **Weaker.** The 5,000 passed once, in 8 CPU-minutes. |
| `pause_of_1000_views_…` | 5,000 to 1,000 views; sizes exclude a baseline | **Shorter.** The limits on growth are the same. 5,000 views passed once in 394 s, before the heap had a baseline: 54 log bytes and 351 heap bytes a view, and resumption after 12.5 s. |
| `backlog_of_a_pause_…` | p99 of new transactions from 7 s to 10 s | **Weaker, and it hid a regression** from 6.86 s to 7.09 s (simulated). The backlog drains in 7.4 s instead of over 10 s. Both bounds are now 8 s; 7 s still fails. |
| `three_crashed_ranks_cost_one_network_delay` | One crashed rank cost under half a delay; three may cost one and a half | **Weaker by design:** no stream reveals a crashed rank during the round. |
| `closes_one_draw_of_the_maximum_purchase_count_in_each_block` | Deleted | Restored |
| `settles_4_200_draws_…` | 45,000 to 4,200 draws | Its size limit had lost most of its margin, so it now also bounds the draws of each block. |
| `node_receives_a_body_about_once` | The expected block is 100 KB larger | The ratio is unchanged, but blocks may hold 9% more overhead. Batch headers explain about 30 KB. |
| `every_operation_and_status_matches_the_document` | Three 410 statuses are exempt | Other tests check all three, though not against the document. |
| `becomes_stale_by_either_clock` | A block 900 ms ahead instead of an hour | As strict: an hour now fails the check of the local clock first. |
| `finalizes_every_transaction_and_bans_only_the_faulty_validator` | One devnet for each list of behaviours | The same assertions. No node changes from one list to another any more. |
| `bounds_memory_of_snapshots`; the replay cases of `rejects_inconsistent_records` | Deleted | Only authenticated bytes are decoded now, which new tests check. |
| `snapshot_matches_its_specification`, `replay_set_hash_matches_its_specification` | Deleted with their formats | **Not replaced.** No test fixes the bytes of the new formats, so a release needs a fixture of version 2. |

Commit `be233b9` restored the 5,000 seeds, the 5,000 views without a baseline, and the p99 of 7 s.

The other deleted tests were renamed, or covered code that version 2 removed. The TypeScript tests were compared by name only.
