# A row without a dialable validator halted the chain

A model testing the core found it on 16 validators in two rows. Seven members of one row were behind closed ports, the eighth crashed, and no block followed although 15 ran. With 11 of 16 undialable and three others crashed, a height also waited for its notarization.

**Cause.** Two undialable validators cannot connect. Each one's sum therefore held only its own vote, and a collector kept one sum for each row. A validator whose row and column were both out of reach also received no broadcast, so it could not sign a proposal.

**Fix.** A voter sends its own vote to the collectors as a row sum, if it has no link to its row and suspects the primaries, or if it is undialable and its height has stalled. The second case covers a faulty dialable neighbour that drops votes. A waiting collector adds these direct votes to the row's sum. A validator that lacks neighbours in a stall subscribes to sources, as an observer does. One without a row link always sends its commit votes to the sample backups.

Options that were rejected without a trial:

- Adding any disjoint sums is set packing. A faulty aggregator could choose a valid sum that overlaps all correct ones. A single vote can always be added.
- Keeping the largest sum beside the direct votes lets a sum that repeats them displace a smaller one that adds to them. Sums therefore compete by their other signers.
- Direct votes from every overdue validator would make 10,000 nodes dial the collectors whenever the network is slow.

**Tests.** `faulty_peers/undialable.rs` in the consensus crate. Forged direct votes of 480 validators cost at most 1.25 pairings each, since one invalid signature bans its sender for all its messages.

**Cost.** A healthy height has no further message or pairing. A height that needs direct votes waits for a retry of 1.5 s in each step, or for the stall timeout of 15 s behind a faulty neighbour. Collectors of the previous release still count one sum for each row.

**Roles.** If over a third of the set was undialable, some of those held roles, because the state kept a quorum capable. With 11 of 16 undialable, samples then had as few as 12 signers while all ran. In a role, an undialable validator is as useless as a faulty one, so protocol version 5 keeps only as many as it takes for one capable validator to be correct: over a third of the set. The test is `undialable_validators_get_no_roles_while_over_a_third_is_dialable`.
