# A safety review of participation, private roles and standby lanes

The question: with the late commit vote, samples, tickets, volunteers and standby lanes, can 30% faulty validators fork or halt the chain, steer a sample or a role, or get a correct validator slashed, ejected or unpaid?

The review found no fork, slashing or ejection. It found three attacks that are now fixed, and one that was [fixed later](collector-floods.md).

## Attacks

### Faulty validators could take a small region's pay

A row's primary aggregators and its sample backups both came from that row, on the assumption that 30% of a row is faulty. But rows are sorted by declared region, and anybody can declare any region. If 3,000 faulty validators join a region of 200, its rows are 94% faulty. All six primaries are then faulty with probability 0.68, and so are the six backups of each sample. Two thirds of the region's correct validators would be in a third of the samples, where pay needs half.

In the simulator, with 24 validators and real keys, 7 faulty ones in one row kept the eighth out of three samples of three. It is now in all three.

| Backups | Result |
| --- | --- |
| The whole row | A correct validator can be alone in its row, and a certifier could need 3,000 pairings. |
| Six of the column | Each change of region draws a new cell, so faulty validators can collect in a column. The last column can have one member. |
| Six of the whole set, for each height | They are not neighbours, so each height costs six dials. |
| The same for each epoch | With 33 captured rows, one is unpaid in 2% of the epochs. |
| **The same for each sample interval** | Six dials in 15 s, only by validators that missed a sample. A captured row has no correct backup in one interval of 1,400. |

The first version of the test passed without the fix, because the victim was an aggregator and the faulty validators sent it their votes. Its own sum then added other signers, so the certifier took it.

### Chosen keys could take every standby ticket

A ticket signed only the chain ID and the term, and a node accepts 48 tickets for a height. Winning *given* heights is expensive, but any heights of a period will do. At 16 tickets in 10,000, one key in 1,300 wins four of 250 heights, which costs 320,000 signatures to find. 3,000 such keys hold 48 tickets at the average height of those 20 minutes, and can reveal them before the correct ones are due. This is a calculation; no keys were searched.

A ticket now also signs the randomness of the block that fixed its epoch's validators. That follows every key's registration, and nodes on both sides of an epoch boundary know it. The latest beacon would not do, since a node that is one block behind could not verify the ticket.

### A losing proposal could make correct proposals incomplete

A node that fetches a proposal accepts the standby terms that it names, without tickets, for at least three heights. A faulty proposer could send such a proposal to some nodes just before another was notarized. Those nodes then expected the term's batches in later proposals, while the others refused those batches. In a replica test, a member held the next correct rank 0 for 1.5 s.

A member now exempts a term that it learned from a proposal, until a final block names it. Tickets in the header would also work, but cost up to 48 pairings for a proposal.

### A flood of invalid row sums

Volunteer aggregators have no tickets, so a collector that has waited for `D` takes a sum from anybody. In a replica test, 480 faulty validators of 1,600 cost it 492 pairings. At 10,000 validators that is about 3,000 pairings, or several seconds, once for each ban of 10 minutes. Before, only the 720 faulty primaries and backups could do it.

A volunteer collector has usually banned nobody. Together with an attacker that disables it after 2 s, the flood could therefore pause a network of that size. That was not run. Tickets would not help, because a forged ticket costs a pairing too, as a forged certificate always has. A fix has to serve senders in an order that they cannot choose, with the selected ones first, and verify outside the consensus thread.

## What held

These are arguments from the code, except where a test is named.

**The late commit vote.** It repeats a vote that already has a certificate, so it can decide nothing new. It is slashable only beside a skip or another commit in its view. The log holds the votes of the current and the previous view, and the rule is limited to those. The fence must be final before the height starts, so neither the fallback nor an old or incomplete log casts one. The message waits for the log's sync, compaction keeps the vote, and the vote bars a later skip. The model check passes, and finds a slashing without each of these conditions.

**Participation certificates.** An invalid one is a no-op, so nodes cannot disagree about a block. A sample costs at most five pairings in blocks. Signers can only be added, and a sample below the quorum counts against nobody. A position is in at most 12 sums, which four bits hold. Accomplices can sign late or sign an invented block, which gains them the pay of a vote and takes nothing from others.

**Samples and roles.** The window, its validator sets and the candidates are fixed before the selecting beacon. Priorities depend on IDs, so a declaration of capacity can only remove its sender. A quorum always stays eligible. Samples only add activity, so they eject nobody. Faulty validators can hold a whole sector through regions, but not all eight.

**Income.** The number of parts is at least the number of earners and the mean number of added signers, so a distribution cannot exceed the pool. `Withdraw` pays the income with the bond, pruning burns what is left, and a relaunch pays or burns all of it. Before version 4 the tables stay empty and are not hashed. The simulator checks the total of the coins after each block.

**Rank and collector tickets.** Verification includes the subgroup check, so a key has one ticket for an input. The input holds a beacon that follows the registration. A rank depends only on final state, and a final block needs none, so no correct relay is banned. An offer outside the local clock's periods is ignored, and not punished. Offers, proposals and kept votes are bounded for each validator.

**The safety log's partial header.** A damaged header is accepted only if its old part belongs to a record boundary that is still in the file, and its new part to the file's size. Records after that boundary had a failed sync, so their signatures never left. A new test combines every prefix with every truncation at a boundary: no log that lost a synced record opens as intact.

## Changed tests

- `liars:all` adds `stay-live` to the two behaviours that would lose their roles. The faulty nodes of the other schedules cast valid votes. `false-tickets` was missing from the schedules, and is now among them.
- One simulator test no longer expects account transactions to execute while *no* lane message arrives, because proposers no longer carry them. The case of dead scheduled producers remains. Its bound of view 3 also held in one run with the earlier 10 ms rounds.
- The plan of the [reference run](reference-run/plan.toml) has `invalid-votes` without `stay-live`. A repetition needs both.

## Runs

All used the dev profile on a busy machine, after the three fixes.

| Run | Result |
| --- | --- |
| 740 simulator schedules, with 4,945 restarts | No violation |
| `free-riders`, 16 processes | The hidden validator had the full pay, and the four free riders had none. |
| `partition-liars` | Both sides notarized a block. The chain did not fork, and slashed the three faulty validators. |
| `invalid-votes` with `stay-live`, 16 processes; the same with `hide-votes` and `equivocate`, 4 processes; `false-tickets`, 4 processes | Each passed, and every faulty node acted. |
