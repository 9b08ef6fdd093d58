# Stored state certificates

## Problem

Models testing consensus, storage, the operator's procedures and recorded client histories each found a chain of four that stayed paused with three
validators running. One of the three needed a snapshot, and could verify no anchor. A peer proves an anchor under a certified state, and it knew those only in
memory: from gossip, or from the headers that it replayed. After a restart at a snapshot's height it replayed nothing. A new certificate needed the share of the
validator that could not sync.

The same cause made proven receipts `pending` again after a restart, and left the archive of a relaunched chain unable to prove any account or draw.

## Fix

The file `state-certificates` has two checksummed slots, which are written alternately. A certificate is fsynced before it is served. Certificates from
headers are already durable in the block log, so the sync thread copies them later, and each snapshot does so before it hides their blocks from recovery.

- Pruning keeps the newest snapshot whose anchor is at or below the stored certificate, and the offers include it.
- A node that syncs during a pause sees no certificate by gossip. It keeps the one that proved its anchor, and serves it once it has that state.
- What a syncing node verifies is unchanged.

| Option | Why not |
| --- | --- |
| Restore the certificate from the tip's header | A header may omit it, and it is the parent's, so the tip's receipts stay `pending`. |
| Store it in the snapshot | That changes the snapshot's format, and the snapshot is written before its certificate exists. |
| Write without an fsync | A power loss would make a proven receipt `pending` again. |
| Write a new file and rename it | Two fsyncs for each height instead of one. |

A start writes the newer slot again, and also the stored beacons. In a simulated schedule, a node stopped at a failed `fdatasync`, read that certificate from the page cache after its restart, served it, and lost it in a later power loss. An fsync alone at the start did not help, because Linux marks the pages of a failed one as clean.

## Cost

One write of 4 KiB and one `fdatasync` for each height, on the replica's thread, before that height's receipts are served. Its effect on latency was not measured.

## Evidence

`proves_the_tip_and_a_snapshot_after_a_restart_at_a_snapshot_height`, `keeps_and_offers_a_provable_snapshot_while_no_state_is_certified`,
`falls_back_on_the_previous_certificate_if_the_newest_is_damaged` and `serves_a_certificate_that_arrived_many_blocks_early`.
The testers' scripts for the pause at a snapshot's height (two), the receipts after a restart (two) and the old archive ran once each on real processes, and showed no bug.

`resumes_after_every_pause_once_a_needed_validator_has_synced` is a seeded schedule of four such pauses on pruning nodes. It kills a node when it sees the chosen height, so under load a pause can begin a block later.
It passed with seed 1 and four pauses, and with seed 2 and eight. With the file's write and the check of the key path disabled, it timed out. Its chain is younger than its evidence period.
