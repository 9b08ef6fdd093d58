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
