# True draw proofs were called forged, or could not be verified

Models testing the clients and large networks found five cases.

| Case | Cause | Fix |
| --- | --- | --- |
| One endpoint is 3 blocks behind, and 8 of 30 verifications exit 5. | An open, closed or absent draw in any recent state counted as a refutation. | Such a record counts only in a state at or above the file's beacon height. A finished record counts at any height. |
| After sustained exits, `draw export` exits 5 against correct nodes. | A key path was continued only if its steps were long, and each attempt began at the same root. | Once as many attempts as confirm an answer have ended at short steps, the export accepts them. |
| TypeScript exports no proof beyond 64 key changes. | It requested one part of the path. | It joins the parts, with the same rule for short steps. |
| A player's proof without certification exits 10 even with endpoints, and `draw anchor` refuses it. | Rust had no online path for it. | `verify_player_proof` and `anchor_player_proof`. An export prints `root_of_trust: null` for such a file. |
| A proof exported with `--checkpoint` fails with that checkpoint once genesis has expired. | The certification started at genesis while that was valid. | The explicit checkpoint comes first. |

The finder suggested bounding steps by the lead time of a group. Key setups overlap, so I found no argument that a correct step is always that long. Counting attempts needs no such bound, and a faulty node with short steps is still replaced first. Plain reads keep their rule, since each attempt advances the checkpoint.

A second certification in the file would serve both genesis and the checkpoint, but released verifiers refuse unknown fields.

**Cost.** A proof exported with `--checkpoint` in the first evidence period needs that checkpoint or a node, once a group has changed. A forged file that names a future beacon height for an unfinished draw exits 10 instead of 5. An export after sustained exits wastes up to 8 attempts.

**Tests.** `state_below_the_settlement_does_not_refute_a_proof`, `exports_a_proof_whose_key_path_has_many_short_steps`, `starts_the_certification_at_the_configured_checkpoint_before_genesis_expires`, `verifies_and_anchors_a_player_proof_without_certification`, `key-path-parts.test.ts` and `incomplete-answers.test.ts`. The finders' four scripts show no bug. One of them used the printed `root_of_trust` to check that genesis was still valid, so I ran a copy that checks the height instead.
