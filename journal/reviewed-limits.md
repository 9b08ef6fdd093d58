# Reviewed limits

Each line is an accepted limit that breaks no promise, or that only a new capability would remove, with the reason.

## Storage and history

These were reviewed in the code and the manual, and not shown on processes.

- **Imported results have no draw events, and are not published.** No hash covers those events, so a node cannot verify them, and a store's results must equal an execution. The node answers `unavailable`, never a wrong list. A hash of the events needs a new protocol version.
- **A damaged index partition can cost a pruning node its served history.** The index is derived from blocks that the node has pruned, an archive still serves it, and each answer states `first_height`. Copying an index from a peer would be a new capability.
- **A validator of version 1 cannot catch up once its peers have pruned its next block.** A snapshot of that version has no history that could prove it. The validator syncs once the chain resumes, and the manual's copy of a data directory covers a chain that needs it.
- **A block's repair has no time bound, and the requests for a block that nobody has never end.** No node can know that no holder will return. The height gets 503 meanwhile, and the node keeps voting.
- **Some history of version 1 stays unprovable.** That version's state held no block IDs, so nothing links a block below a lost one, and no migration can add them. A pruning node's 410 for an old beacon sends the client to an archive.
- **The groups of version 1 sign until they are replaced, and its draw proofs can exceed 512 MiB.** Only those groups can sign the blocks that activate their replacements, and only the later headers prove a beacon of that version. Both follow from released rules.
- **The scrub reads through the page cache, and omits the safety log and the index.** Every read verifies a checksum, so damage is never served. A cached page is intact, and the damage below it is found and repaired after its eviction. The safety log and the index are checked when they are read.
- **A snapshot's download starts again after a crash, and a false manifest shows only at its end.** Both cost time, and no false state is installed. Nothing signs a manifest, so an earlier check needs a new protocol version.

## Forks and trust

These were reviewed in the code, and not shown on processes again.

- **A volume that is rolled back in place, and the original of a used copy, pass as current.** [No protocol can detect them](safety-log-identity.md) without a witness. A checkpoint or a reachable peer now is such a witness, and each case has an expected failure.
- **`dervanta upgrade` binds a restored log of version 1 or 2.** Those logs store no identity, so the case equals a rollback in place. A checkpoint above the restored height keeps the node from voting.
- **Liars can use up the checks of height proofs.** The node is then where it would be without a reachable witness, and the rolled-back validator already counts as faulty.
- **A confirmed checkpoint of version 1 has no hash link to a lower tip.** That version's checkpoints name no block. The node no longer votes below it, and a pinned block links the chain.
- **`--previous-beacon none` can select new winners.** A relaunch cannot prove that no node ever computed the beacon, and a chain that lost it must still be able to settle its draws. The operator states that choice, and the new genesis shows it.
- **A collector can choose between an old and a fresh block at the upgrade from version 3, and liars can complete an upgrade signal early.** The first affects one sample, once, and no draw. The second pauses the chain until more operators upgrade. Neither forks it, and both follow from released rules.
