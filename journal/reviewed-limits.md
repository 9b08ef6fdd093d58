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

## Clients and lists

These were shown on real processes.

- **Two workers that send one ordered list both pay fees.** Of 200 transfers each applied once, and the second worker's copies cost 200 coins more. The ledger must charge a transaction that takes space in a block, and two workers that share nothing sign different salts. No fee exceeds its signed maximum.
- **With an unreachable endpoint, Node.js stays alive for about 10 s after a receipt.** Its `fetch` does not abort a connection attempt. The result is not delayed, and only a [dispatcher of the SDK's own](distant-dual-stack-hosts.md) could end the attempt.
- **`/v1/genesis` answers 400 to a request with `Accept: */*` and no `User-Agent`.** It equals that of an SDK before version 4, which must be told to update. The error names `client_version`, with which the request succeeds.
- **A withheld recovery replaces a later key.** [No rule can prevent that](recovery-of-other-wallets.md#a-recovery-from-another-machine-has-no-fix) without letting a thief void recoveries. This one was shown with the command line and mock nodes.

These were reviewed in the code and the manual.

- **A synced node that lacks the newest block can refuse a transaction that this block holds.** A signature of a key that it has not seen equals an invalid one, so no node can tell. The answer states its height, [no client of the project ends a send on it](refused-sends.md), and the API forbids signing again without a proof. After `draw_closed`, a second purchase cannot count either.
- **A faulty node can omit or invent entries of lists, histories and events.** No state root covers an index, so a proof needs a new protocol version. Clients label them as unverified, and sign only from verified records. A statement's balances are proven.
- **A top prize can go to an earlier play of the same block, and a creator can buy its own series.** No such play has a result before the next beacon, so nothing can be signed against it, and every position has the same odds. `min_stock` covers every settled play.
- **A draw holds about 190 item prizes that have moved or were listed, and a node without an index has only recent plays.** Both are refused with an error that names the cause. More needs a new precondition, and an index serves the older plays.
- **The command line can refuse a key change while an earlier recovery is unresolved, and misses the changes of a wallet's copy.** A refusal costs nothing, and names the command that resolves it. Of two key changes only one applies, since it revokes the other's signature.
- **The explorer cannot withdraw a signed request without an item, and refuses a fourth unresolved listing.** The request costs at most what was shown, and expires. A revocation would be a new capability, and the refusal keeps every listing cancellable.
- **The explorer looks up no outcome of a replaced chain by its ID alone.** It states none, and the command line proves it.
- **Every page of a passkey's domain can derive its key, and the explorer's wallets and `identity.key` are stored unencrypted.** WebAuthn scopes a credential by domain, and the host is trusted. Encryption at rest would be a new capability.
- **The TypeScript SDK can raise Node.js's address timeout to 2 s for the whole process.** That only delays a fallback to a host's second address. The [alternatives](distant-dual-stack-hosts.md) cost more.
- **Behind nginx, an unresponsive node delays requests.** Its free version has no active health check, and the HAProxy configuration has one. No answer is wrong.
- **A cut-off node's state passes as current for 15 s, and a faulty one's for 25 s, plus the lag of a slow clock.** No client can know of a block that every node that it asks withholds. Each answer states its height, and no client goes below one that it has verified. A clock that is over 25 s fast fails with an error that names it.
- **After a loss of its data, a node's status and its `allow_stale` reads state a lower height.** They are true at that height, and `min_height` excludes them. The record of a higher height would be lost with the same disk.
- **A node answers 503 for records between a snapshot's installation and the next certificate, and a block without a state certificate stays `pending` in a pause.** A client can verify only a state certificate, so both withhold an answer and give no false one. A proof by the commit certificate would be a new capability.
- **A node that needs a checkpoint names no waiting step and no absent group member.** It may not follow consensus, so it has neither the beacon nor the view. It counts the validators that can vote, and any of those has the rest.

## Time

- **A quorum's clock error that outlasts the hold is irreversible.** Its blocks, and each node's monotonic clock, equal those after a pause of all virtual machines, where draws must close eventually. So [no protocol can cover it](confirmed-time.md), and it is an assumption.
- **A new chain whose genesis has expired confirms its first timestamp.** It has no draw or expiring record yet, so an error only halts it until that time, or until a new launch. A relaunch holds that jump. This was not shown on processes.
- **A time daemon that only slews leaves a resumed virtual machine faulty.** A slow clock equals a correct one beside validators that are ahead, so the node cannot correct it. Its diagnosis names the error, and a step takes effect without a restart. Checking the daemon's configuration would be a new capability. This was reviewed in the code.
- **An entry node that is faulty, or slow during a stall, sells for up to a minute after the close.** Real processes [showed 35 s](confirmed-time.md). No other node can know when a purchase was accepted, and refusing late ones dropped the delayed ones that must count. The promised minute holds, and the deciding beacon does not exist yet.
- **Faulty validators can delay a draw by 10 s, with a standby term or a backlog flag.** The delay does not add up, and changes no ticket's chance. A block cannot tell that from real congestion, in which accepted purchases need the time. This was reviewed in the code.
- **Draws close late for an hour after a launch, an upgrade from version 3, or a pause with too few witnesses.** Ten processes showed that with three witnesses, and the attestation with four. That is the promised bound, and [no rule can do better](attested-pauses.md).
- **Thousands of accounts with cheap draws can delay another draw's closing.** The promise covers one creator's backlog, which [real processes confirmed](closing-in-turns.md). A waiting draw sells nothing, and every wait ends. Any order has such a case, since a block's work is bounded.

## Crashes, starvation and stalls

Each line says whether it ran on processes, which were release builds on a busy machine. One limit was a bug: [a copied key blocks a bond](copied-keys-block-a-bond.md).

### Restarts, disks and memory

- **The block of the restart fences holds no account transaction.** One that expires at that height gets a proof of its expiry, and the SDKs' purchases are valid for longer. In four restarts of all 7 to 20 processes, twice with 30% absent, every purchase that was accepted before its close applied, from the second block on.
- **A confirmation of a checkpoint whose block no node has resumes nothing.** Whoever confirms is trusted, and the manual says to compare first. Four processes stayed paused, and resumed within 4 s of the true confirmation, without a restart.
- **A node whose known validators have all left needs a current seed or a history store.** It takes nothing from forgers, and finding a peer without any address would be a new capability. Read only.
- **A true pin at a pruned height no longer stops the start.** A pruning process voted with the true one, and exited with a false one.
- **A panic of the index aborts the node, and a failed allocation there does so at each start.** On processes, none of 1,458 flipped bits in tables and manifests caused either. A manifest with false content and a recomputed checksum caused both. The hook then disabled the history for the next run, except after the allocation. No disk fault produces such a file, and deleting the index removes it.
- **Many files whose reads never return block a node's other disk reads.** That is a failed disk. With 14 or 20 such segments, a process answered 429 for other old blocks, and still voted, accepted a transfer, and served its status, current state and recent blocks. It recovered with the files. One such segment delayed nothing else.
- **The largest results and full send queues can exceed a small memory limit.** The results are a known issue with a test. The queues have a stated bound, at which the slowest link is reset. Read only.
- **A pause in which views time out grows the safety log.** A fresh block needs every skip certificate, so a bound needs another finality rule. At 10,000 validators it is a computed 29 MB in the seven days after which operators act anyway. Ten processes resumed within 2 s after over 89 views and a restart.
- **The index falls behind 30,000 tx/s.** That is ten times the promised load, execution does not wait for it, and each answer states its height. [Tuning](index-compaction.md) left no margin either. Read only.
- **The explorer downloads a settled draw's whole ticket list.** Only that list proves the winners, and a shared result would be [a new capability](draw-results.md). A node now builds a large list's tree [once](large-records-loaded-once.md), and finds a buyer by binary search. Read only.

### Faulty validators

- **Eight censoring producers delay the transactions of a network with few entry nodes.** The delay ends with the first correct successor, and with 30% faulty all eight are so for 0.007% of the time. With 27 processes and an observer as the only entry node, blocks took transactions after 7 to 18 s instead of 2 to 4 s, and after 37 to 54 s during the first terms of the chain. None expired. Producers that only appear full are tried last, which was read only.
- **A flood of invalid row sums delays a collector by a computed 0.7 s, and can suspend the repairs from distant validators.** Neighbours have their own budget, and each liar is banned. Read only.
- **An attacker that disables a volunteer within a network delay pauses the chain.** The promise excepts it, since every collector must announce itself. Volunteers that liars keep active, and predictable collectors in a small set, cost only messages and time. Read only.
- **A producer can no longer charge another key's grant.** A grant's queue is a hash of the payer and of the key that signed. Read only, beside its test.
- **Modified software earns the full pay by signing late, and six aggregators can suspend a row's roles.** With default epochs neither lowers a correct validator's pay, and the promise excepts late signing. A signature cannot show when it was made. Read only.
- **Faulty validators can exhaust a low descriptor limit, the shared reassembly buffers and a seed's guest slots.** The supplied service sets a sufficient limit. Neighbours have private buffers, over which batches still spread, and votes need none. The promise excepts the guest slots. Read only.
- **Faulty validators no longer dominate an observer's first hops.** It uses [its own sources and relays](captured-observer.md). Read only.
- **Thousands of funded accounts, or a client that does not mark its retries, get more of an overloaded node.** The excess still gets 429, and no order among senders is promised. Without identities, a node cannot tell them from new players. Read only.
- **Validators can keep a node's check of forwarded entries busy, and exhaust its limits for serving.** One check of about 64 KiB for each queue runs at a time, so a batch waits for at most one. Peers take turns, and the upload budget bounds the sum of subscriptions and pulls. Read only; no test behaviour does this.
- **A proposer that deceives few nodes escapes slashing, and two notarized blocks cost a view.** Evidence is best effort, and safety does not use it. With three such liars among ten processes, 5 of 20 blocks took view 1, and all three were slashed. No test behaviour splits both views on purpose.
- **Liars can merge or split regions, or hold one sector, and a moved node can keep its region.** Regions select only routes and one lane's producer, and an operator can set one. Read only.
- **A member that misses a whole key setup can hold a bad share.** The assumptions count it as crashed in that group. Publicly verifiable dealings would be a new protocol. Read only.
- **A dealer with an accomplice can get a group discarded.** Each time forfeits a bond. Trusted groups stay at their minimum and still sign, and the promise excepts the exits that wait. Read only.

### Failures without a recorded cause

- **Receipts came 108 s late after a pause of 60 s at 3,000 tx/s.** Three runs of four processes paused for 50 s, at load averages of 90 to 225. Most of the backlog had its receipts within 30 s. But 1.4% to 5.1% of all transactions expired, most after a 429, so each run failed. In the third, a probe's retries were refused for lack of spare CPU time, and so were some new transactions. That is the known issue of saturated hosts. No run had idle cores. The other case, beside 33,000 reads a second, was of a reverted prototype.
- **Only 98.9% applied with paused producers, and 1.6% got no answer after four silent crashes.** The generator's deliberate races fail about 1% without any fault. A shortage of CPU time [reproduces](standby-lanes.md) the second figure. With 4 of 14 processes paused at 1,500 tx/s, all were answered and 99.0% applied. The original 12,000 tx/s were not run.
- **`free-riders` once had a p99 of 26 s.** That run had a view change, which probably delayed over 1% of its transactions. On ten processes it had none in 130 blocks, and a p99 of 2.9 s. The cause of that view change stays unknown.
- **A simulated attack on producers and aggregators let a transaction expire.** Eleven simulations at 128 validators, with three seeds, had no expiry. A traced [similar case](only-copy-at-a-paused-node.md) had its only copy at a paused node, as suspected.
- **Shorter timers failed three simulator tests.** They were [not adopted](cheaper-heights.md), and the causes were not searched again. Read only.
- **An indexed archive with 200 million items peaked at 9.8 GiB.** The index's tree of owners [alone raises the peak](index-compaction.md) to 9.0 GiB at that size, which is far above the reference state. Read only. No run has excluded a slow growth of archives.
- **Of 3,024 restarted validators, 25 never synced.** They [equal the restarts of two hosts](restart-time.md), which points to those hosts. It needs 10,000 validators, and was not run again.
- **A node of a joining test exited without a logged cause.** No log remains, and the test now prints the exit status. Sixty new observers on processes all synced, and none exited. The cause stays unknown.
- **One flipped bit of the index missed a timeout of 10 s.** Each of the 1,458 starts above served the history within 20 s. The cause stays unknown.
