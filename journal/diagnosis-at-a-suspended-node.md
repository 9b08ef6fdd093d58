# A suspended node reported a completed beacon, and released clients rejected its diagnosis

A model testing the node found both on real processes, in [the previous fix](diagnosis-of-suspended-validators.md).

## The completed beacon

After a pause above the evidence period, 6 of 10 restarted validators had confirmed it and completed the beacon. The other 4 reported `beacon`, and listed two confirmed validators as absent. Other runs reported `beacon` with 0 missing, or `prepare` without a count.

A suspended node drops consensus messages, so its step and view never advance. Collectors stop recording shares once they have the beacon.

The node cannot ask the collectors of a later step, because the beacon selects them. Passing the beacon to a suspended replica would start its view, so that was not tried. If most answers of nodes that are not suspended have a beacon or a view that this node lacks, the query now counts the validators that run and can vote. Below a quorum, it reports `skip` with that count. With a quorum and a later view, it infers `notarization`.

## The released clients

The released `dervanta status` exited with "unknown variant `checkpoint_required`". Both SDKs also reject an unknown `participation`.

The value is now a boolean field, which released clients ignore. `participation` is `awaiting_fence`, their only value for a validator with a complete log that does not vote, and `message` and `advice` name the checkpoint. `incomplete_log` takes precedence. The released clients already parse the `reason` `skip`.

## Cost

No voting rule or peer message changes. `awaiting_fence` now also covers a validator that has not restarted. A suspended node can report `skip` while confirmed ones name an earlier step first. If it infers `notarization`, it lists no absent group members, which is a known issue.

## Tests

- `suspended_node_without_the_current_beacon_or_view_counts_available_voters`
- `suspended_node_reports_the_beacon_only_if_confirmed_validators_lack_it`
- `suspended_validator_reports_a_participation_that_released_clients_parse`

Each fails without its fix. On real processes, suspended validators now report the same skip count as confirmed ones, and the released `dervanta status` and TypeScript schema parse their diagnosis.
