# Proofs from an uncertified tip or a new group

## Problem

Models testing consensus, storage and client histories found two more ways to lose every proof for a whole pause.

- The pause began before the tip's certificate. Record reads accepted only that certificate, so all of them got 503, even with `allow_stale`.
- A new group had certified the tip, and no header had logged its key yet. Clients found no key path. Peers got no proof of an anchor, so a needed validator could not sync and the pause never ended.

## Fix

A node serves only a certificate whose signer it can prove, and keeps the ledger of the newest one. With `allow_stale` and an explicit `min_height`, reads fall back on that state.

At first `allow_stale` alone did that. The audit then reported 30 decreasing heights, and its check was relaxed. A model that judged that change showed a synced node answering height 9 and then 8, which the previous release never did. A client that passes its highest height cannot be taken back, and both SDKs always pass one, also the released ones. Every other request gets 503 again, and the audit excuses only that one kind.

The first design ignored every certificate of an unlogged group. That would have hidden the tip's receipts from clients that already know the key. But a step of a key path is any state that a proven group certified,
and need not come from the key log. The state that activates a group is signed by an older group, and gossip delivers that certificate even if the next header omits it. So the node also stores the newest certificate of a logged group,
and appends it to the path. Released clients and nodes verify such a path as they are.

After a restart, recovery clones the certified state while it replays past it. If that state lies below the newest snapshot, it replays from the older snapshot, so that both ledgers share their memory. Loading it on demand was rejected,
because any client could then have doubled a node's memory.

## Cost and limits

- The parent's ledger stays in memory until the tip's certificate arrives, which is the pages that one block changes. A start at an uncertified snapshot height replays one snapshot interval.
- The outcomes in an uncertified block stay `pending`, since nothing has signed them.
- After a snapshot sync, a node proves no record until it reaches a certified state.

## Open: a request without `min_height`

It still gets 503 for the whole pause, and never an older state. No sound answer exists:

- The node has reported the tip as final, in its status, events and unproven reads. Only a threshold of the tip's group can sign that state, and the commit certificate covers only the parent's state root. Every available proof is thus below a height that the caller may have seen.
- The request does not say what the caller has seen, so serving that proof makes reads go backwards. The first fix did so, as described above. Limiting it to nodes that are not synced only delays the same decrease.
- Withholding each block until its certificate would hide a final block for the whole pause, and other nodes that have the certificate would still report it.

`known_issue_uncertified_tip_has_no_proof` shows the 503.

## Evidence

`proves_stale_reads_from_the_parent_of_an_uncertified_tip`, `proves_stale_reads_after_a_restart_at_an_uncertified_snapshot_height`, `proves_an_unlogged_key_with_a_certificate_that_no_header_carried` and
`keeps_proving_from_an_older_state_while_the_newest_signer_has_no_key_path`.

The script for the uncertified tip sends a plain request without `min_height`, so it gets 503 by design; a copy that adds `min_height=0` gets its proofs. The two scripts for the new group failed in their set-up, because they wait for a served certificate without a key path. Copies that recognize the same moment from the headers
and history entries each paused there once, and the chain resumed.
