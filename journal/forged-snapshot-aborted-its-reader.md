# A forged snapshot aborted its reader

These were two bugs.

**The node.** A model testing faulty peers offered a snapshot whose membership had the version `u32::MAX` and an activation height. The decoder asked for the version in force, the addition overflowed, and the node aborted at every start. That addition now saturates. The history and the membership are also compared with their hashes directly after decoding, so no other protocol logic sees them unauthenticated. The membership's hash covers its decoded parts, so the decoder and its consistency checks must still accept any bytes. `snapshot_with_several_forged_fields_is_rejected_without_a_panic` has that case, and seeded ones that change up to three neighbouring fields.

**`history verify`.** The journal recorded that it executed blocks on a snapshot before the previous range had confirmed it. A snapshot that was consistent with its own forged anchor could break a ledger invariant, and the process aborted without naming a height. A range now starts only once the store's history records link its snapshot to a trust anchor, or the previous range has ended in the same state. A pinned block has no history root, so the verifier follows parent IDs from it down to the nearest snapshot.

The cost is that ranges above the highest checkpoint run one after another, as all do without a checkpoint. Catching the panic was no option, since releases abort. `names_the_height_of_a_forged_snapshot_and_executes_nothing_on_it` tests it.
