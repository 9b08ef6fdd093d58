# Journal

Each entry records one decision as it was made, with its options, numbers and failures. Its paths and figures are those of that time. The [manual](../docs/README.md) describes the present.

## Protocol version 6

- [where-the-time-goes-at-version-5](where-the-time-goes-at-version-5.md): The release at 10,000 validators, and what limits it.
- [message-floods](message-floods.md): Bans, rates and a budget of discarded bytes, after a flood halted 10,000 validators.
- [retry-without-a-lane](retry-without-a-lane.md): Why a transaction expired under paused producers, and a liar split no view.
- [verification-shards](verification-shards.md): Dividing the accounts' signatures among eight shards, with its gain at 960 validators.
- [version-6-activation](version-6-activation.md): A coordinated restart, its fixtures, and two live upgrades.

## Protocol version 4

- [version-4-formats](version-4-formats.md): Extending transactions, headers and summaries without a second decoder.
- [version-4-activation](version-4-activation.md): Activation by a coordinated restart, and `dervanta upgrade`.
- [record-versions](record-versions.md): Record versions replace signing times.
- [own-listings-in-typescript](own-listings-in-typescript.md): Which of its own listings a TypeScript call accepts.
- [channels](channels.md): Payouts in order and exactly once.
- [channel-order-in-a-block](channel-order-in-a-block.md): Restoring each channel's order within a block.
- [confirmed-time](confirmed-time.md): Why the ledger holds jumps of time, and nodes no longer judge clock steps.
- [safety-log-identity](safety-log-identity.md): Why a rolled-back validator counts as faulty.
- [weights](weights.md): One weight for atomic groups in queues, lanes and blocks.
- [tickets-pay-for-state](tickets-pay-for-state.md): Why purchases pay for the ticket list, and a draw has no deposit.
- [closing-in-turns](closing-in-turns.md): How creators share a block's closing budget.
- [verified-store](verified-store.md): A store that holds only verified blocks.
- [history-leaves](history-leaves.md): Permanent history leaves, retention by bytes, and reading a store.
- [history-segments](history-segments.md): The format of a history store.
- [complete-history-answers](complete-history-answers.md): Answering a history request completely or not at all.
- [certified-heights](certified-heights.md): Showing clients only certified heights, and proving a replaced chain.
- [chain-parts](chain-parts.md): Splitting the chain and the API's backend into types with one job each.
- [slow-disk-reads](slow-disk-reads.md): Why a slow disk read delays only its own request.
- [block-effects](block-effects.md): Recording a block's effects once, with its cost and gain.
- [partial-ledger](partial-ledger.md): Prechecks and effects that run the ledger's code.
- [lowest-odds](lowest-odds.md): Why a purchase shows its lowest odds.
- [outdated-confirmations](outdated-confirmations.md): What a confirmation in the explorer is bound to.
- [generated-api-types](generated-api-types.md): TypeScript's unverified types from the OpenAPI document.
- [imported-results](imported-results.md): Verifying the results that an archive cannot recompute.
- [durability-as-an-input](durability-as-an-input.md): Why the consensus thread waits for no fsync.
- [node-core](node-core.md): One core for the node and the simulator, and what the storage schedules found.
- [version-4-promise-audit](version-4-promise-audit.md): An independent check of the promises, from clients' records under faults.
- [cost-of-version-4](cost-of-version-4.md): The latency and CPU time before and after these changes.
- [distant-dual-stack-hosts](distant-dual-stack-hosts.md): Node.js 20 could not reach a distant host with two addresses.
- [unversioned-transfers](unversioned-transfers.md): A transfer without a version means version 0.
- [key-change-limits](key-change-limits.md): A key history forgets no unexpired key.
- [time-at-restarts](time-at-restarts.md): Launches, upgrades and expired tips hold their jumps of time.
- [history-verification](history-verification.md): Verifying a store without a node, in parallel ranges.
- [published-reads](published-reads.md): Proving pruned heights from an untrusted history store.
- [failed-writes](failed-writes.md): A header update that fails after a prefix.
- [late-storage-schedules](late-storage-schedules.md): Two storage bugs, and an error of the checker.
- [market-records](market-records.md): Holdings as a sorted list, and metered fees.
- [prize-tables](prize-tables.md): A shuffle that proves one play alone, and a settlement that cannot fail.
- [market-clients](market-clients.md): Three sources for a play's proof, offers by proceeds, and effects as lower bounds.
- [scoped-keys](scoped-keys.md): Budgets from signed amounts, revocation, and a queue for each grant.
- [web-market](web-market.md): Prechecks of market operations in TypeScript, and keys from passkeys.

## Overload, chosen victims and latency

- [admission-priorities](admission-priorities.md): New transactions and closing purchases before the retries of a backlog.
- [overload-feedback](overload-feedback.md): Where the uplink and the CPU went in an overload, and what each change gained.
- [private-roles](private-roles.md): Roles that an attacker cannot predict, and the search for its best strategy.
- [standby-lanes](standby-lanes.md): Privately selected producers carry the load while the scheduled ones fail.
- [silent-terms](silent-terms.md): A term ends once the blocks that omit it span 2 s.
- [paused-role-holders](paused-role-holders.md): The step that pauses the holders of roles, and its results.
- [closing-under-congestion](closing-under-congestion.md): Draws close late only while blocks show failing or full lanes.
- [participation](participation.md): Measuring who votes, and the late commit vote.
- [roles-safety-review](roles-safety-review.md): Four attacks on participation, private roles and standby lanes, and what held.
- [collector-floods](collector-floods.md): The order in which a collector checks row sums.
- [resilience-promise-audit](resilience-promise-audit.md): The audit and all fault schedules after these changes.
- [automatic-regions](automatic-regions.md): Validators follow near references, and the chain numbers new regions.
- [uplink-estimate](uplink-estimate.md): How a node measures its uplink and whether it can be dialled.
- [mixed-fleet-emulation](mixed-fleet-emulation.md): Uneven regions and classes of machines in plans.
- [nearest-region](nearest-region.md): Clients probe the regions of their endpoint list.
- [sector-collectors](sector-collectors.md): One collector in each sector.
- [invalid-signature-search](invalid-signature-search.md): Stored share keys, suspects and bisection.
- [roles-at-ten-thousand](roles-at-ten-thousand.md): Each consensus role's CPU time at 10,000 validators.
- [size-or-density](size-or-density.md): Why 42 validators on a host double the wait.
- [verification-on-demand](verification-on-demand.md): Larger signature batches, and where a validator's CPU time goes.
- [restart-time](restart-time.md): Where a restart's time goes, and a replay that defers state roots.
- [large-state](large-state.md): Memory, start-up and disk writes with 200 million items.
- [catch-up-after-a-pause](catch-up-after-a-pause.md): Five reasons why a resumed node voted late.
- [restart-time](restart-time.md): Where a restart's time goes.

## Consensus

- [finality-rule](finality-rule.md): Why all validators vote to make a block final.
- [finality-model-check](finality-model-check.md): An exhaustive check of the voting rules.
- [no-chain-weight](no-chain-weight.md): Why chains have no weight and no fork choice.
- [beacon-release](beacon-release.md): Why a beacon is released only after finality.
- [equivocation](equivocation.md): Bounding what a node signs when proposers equivocate.
- [restart-fence](restart-fence.md): When a restarted validator may vote again.
- [lane-proposals](lane-proposals.md): Proposals that name the batches of lanes.
- [short-round-consensus](short-round-consensus.md): Changes to consensus for short rounds.
- [short-round-defaults](short-round-defaults.md): Scaling the default periods to short rounds.
- [split-views](split-views.md): Ending a view that a faulty proposer has split.
- [latency-steps](latency-steps.md): Removing message delays from a height.
- [cheaper-heights](cheaper-heights.md): Fewer copies and pairings, shorter timers, and the worst liars.
- [short-round-runs](short-round-runs.md): Runs on machines with short rounds and at 30,000 tx/s, the bad ones too.
- [critical-path](critical-path.md): Shortening the time from a proposal to a receipt.
- [share-collectors](share-collectors.md): Sending shares to collectors instead of flooding them.
- [share-floods](share-floods.md): The traffic that flooded shares caused.
- [node-clock](node-clock.md): How a node treats steps of the system clock.

## Network and transactions in transit

- [lanes](lanes.md): The mempool and the dissemination of batches.
- [lane-routing](lane-routing.md): How an entry node chooses a lane, and when it retries.
- [data-path-cost](data-path-cost.md): The CPU time and upload of spreading batches.
- [encoded-batches](encoded-batches.md): Holding batches in their encoded form.
- [overload](overload.md): What a node refuses when the load exceeds capacity.
- [grid-overlay](grid-overlay.md): Connecting validators in rows and columns.
- [observers](observers.md): Following the chain from outside the validator set.
- [transport-protocol](transport-protocol.md): Why peers use TCP with Noise IK.
- [transport-long-links](transport-long-links.md): The transport on long and lossy links.
- [quic](quic.md): A comparison of QUIC with TCP.
- [ed25519-verification](ed25519-verification.md): The rules and libraries for verifying account signatures.

## Membership and key setup

- [membership-rules](membership-rules.md): Gaps in the first rules, and how they were closed.
- [sampling](sampling.md): Samples that a block cannot steer.
- [group-pacing](group-pacing.md): Pacing key setups while validators join and leave.
- [dkg-participant](dkg-participant.md): A node's part in a key setup.
- [dkg-share-checks](dkg-share-checks.md): How members check their shares.
- [key-setup-shares](key-setup-shares.md): Getting true complaints into a block.
- [ejection-penalty](ejection-penalty.md): What an outage should cost a validator.
- [registry-growth](registry-growth.md): Removing old validators from the state.
- [genesis-ceremony](genesis-ceremony.md): Creating the first group keys.

## Ledger

- [transaction-format](transaction-format.md): The transaction format and replay protection.
- [prices](prices.md): Fees that bound the growth of blocks and state.
- [atomic-groups](atomic-groups.md): Transactions with several operations and signers.
- [key-changes](key-changes.md): Changing and recovering an account's key.
- [royalties](royalties.md): Collections and their royalties.
- [draw-rules](draw-rules.md): Prize tiers, limits, refunds and admission.
- [settlement-budget](settlement-budget.md): Bounding the work of settling draws.
- [copy-on-write-ledger](copy-on-write-ledger.md): The trees that hold the ledger.
- [immutable-states](immutable-states.md): Immutable states and background snapshots.
- [execution-cost](execution-cost.md): The CPU time of executing a block.
- [resident-memory](resident-memory.md): Reducing a node's resident memory.

## Proofs and trust

- [roots-of-trust](roots-of-trust.md): Expiring keys, checkpoints and key paths.
- [history-accumulator](history-accumulator.md): Committing to every height in a bounded state.
- [expiry-proofs](expiry-proofs.md): Proving that a transaction was never included.
- [synced-nodes](synced-nodes.md): When a node's state counts as current.

## Storage and synchronization

- [chain-recovery](chain-recovery.md): Recovering the data directory at a start.
- [storage-torn-tail-detection](storage-torn-tail-detection.md): Telling an interrupted write from corruption.
- [storage-scrub](storage-scrub.md): Finding damaged files in the background.
- [block-download](block-download.md): One scheduler for downloading blocks and snapshots.
- [snapshot-sync](snapshot-sync.md): Catching up from an untrusted snapshot.
- [slow-sync](slow-sync.md): Leases for slow peers, and when a snapshot is cheaper than blocks.

## API and index

- [openapi](openapi.md): Keeping the OpenAPI document exact.
- [api-quotas](api-quotas.md): Sharing a node's resources between clients.
- [read-path](read-path.md): The cost of a read.
- [receipt-lookup](receipt-lookup.md): Finding a transaction's receipt.
- [event-stream](event-stream.md): Events that resume on any node.
- [marketplace-index](marketplace-index.md): The store and layout of the index.
- [index-retention](index-retention.md): Deleting old history from the index.
- [statements](statements.md): Statements, past balances and events by account.

## Clients

- [resending](resending.md): When a client sends a transaction to further nodes.
- [client-latency](client-latency.md): The latency of each client interface.
- [https](https.md): TLS in the Rust SDK.
- [wallet-file](wallet-file.md): The format and encryption of wallets.
- [command-line](command-line.md): The outcomes and output of commands.
- [typing-errors](typing-errors.md): Protecting users of the command line from mistakes.
- [typescript-sdk](typescript-sdk.md): The design and speed of the TypeScript SDK.
- [marketplace-sdk](marketplace-sdk.md): The marketplace API of that SDK.
- [explorer](explorer.md): The design and speed of the explorer.

## Operation

- [node-configuration](node-configuration.md): Configuration, logs and the service.
- [node-split](node-split.md): Splitting the node crate by job.
- [reverse-proxies](reverse-proxies.md): Running behind nginx and HAProxy.
- [pause-diagnosis](pause-diagnosis.md): Explaining why a chain is paused.
- [relaunch](relaunch.md): Continuing after a group is lost.
- [upgrade-signals](upgrade-signals.md): Activating a protocol version by signal.
- [version-1-migration](version-1-migration.md): Continuing a chain of protocol version 1.
- [devnet-lifecycle](devnet-lifecycle.md): Creating, resuming and stopping a devnet.
- [devnet-site](devnet-site.md): Serving and installing the explorer and the faucet.

## Test tools

- [development-loop](development-loop.md): Where the time of the build and CI goes, and what shortened them.
- [simulator](simulator.md): The deterministic simulator.
- [byzantine-node](byzantine-node.md): A faulty validator on real sockets.
- [fault-runner](fault-runner.md): Fault schedules on real processes.
- [fault-language](fault-language.md): One language for process faults.
- [turnover](turnover.md): Testing the replacement of every validator.
- [load-generator](load-generator.md): The load generator and the history checker.
- [generator-overload](generator-overload.md): Keeping the load on schedule in an overload.
- [rush](rush.md): Measuring stage times and bursts of load.
- [distributed-load](distributed-load.md): Load from several machines, and the merged report.
- [testnet-distribution](testnet-distribution.md): Distributing a test network to its hosts.
- [testnet-plan](testnet-plan.md): Running a testnet by a plan.
- [transport-emulation](transport-emulation.md): Emulating an uplink above the socket.
- [packet-emulation](packet-emulation.md): Emulating delay and loss on packets.

## Measurements and reviews

- [baseline](baseline.md): The first end-to-end measurements.
- [version-1-measurements](version-1-measurements.md): The figures of protocol version 1.
- [ten-thousand-validators](ten-thousand-validators.md): What broke at 10,000 validators.
- [idle-machine-measurements](idle-machine-measurements.md): Alternating runs of the main job, and the figures that an idle machine replaced.
- [accelerated-run](accelerated-run.md): Resource use over 200,000 heights.
- [resource-review](resource-review.md): What 3,000 faulty validators can cost one node.
- [decoding-memory](decoding-memory.md): How much memory a decoded message can take.
- [promise-audit](promise-audit.md): Checking the promises with an independent client.
- [lanes-review](lanes-review.md): A model's review of the lanes.
- [version-2-review](version-2-review.md): A model's review of protocol version 2.
- [marketplace-review](marketplace-review.md): A model's review of the marketplace rules.
- [limits-review](limits-review.md): A model's review of the documented limits.

## Replaced designs

- [body-dissemination](body-dissemination.md): Streaming blocks from the proposer, before lanes.
- [streams-and-turn-times](streams-and-turn-times.md): The timing of those streams.
- [racing-proposals](racing-proposals.md): Competing proposals in protocol version 1.
- [backlog](backlog.md): Draining a backlog, before lanes.
- [silent-lanes-with-short-rounds](silent-lanes-with-short-rounds.md): Proposers' own batches, before standby lanes.
- [block-repair](block-repair.md): A separate protocol for repairing blocks.
- [ledger-state-layout](ledger-state-layout.md): The ledger's layout in protocol version 1.
- [key-log](key-log.md): Following group keys, before key paths.
- [draw-proofs](draw-proofs.md): The first format of draw proofs.
- [client-failover](client-failover.md): The first rules for changing node.

## Bugs

Each entry says how a bug showed, its cause, its fix and its test.

### Sends, keys and wallets

- [refused-sends](refused-sends.md): No answer of a node ends a Rust send as refused, because payers who believed one paid twice.
- [listings-with-one-id](listings-with-one-id.md): Concurrent listings shared an ID, because they had no salt.
- [explicit-salt-paid-twice](explicit-salt-paid-twice.md): A sequence number from the clock made equal calls two transactions.
- [unknown-group-fields](unknown-group-fields.md): The CLI dropped unknown fields of a group, and signed something else.
- [delayed-listings-in-the-cli](delayed-listings-in-the-cli.md): A cancellation takes the highest sequence number, and a cosigner refuses one from the future.
- [overwritten-files](overwritten-files.md): Commands overwrote wallets, proofs and signatures.
- [net-effects-in-inspect](net-effects-in-inspect.md): `inspect` computes what a signer gains and loses, without simulating the current state.
- [interrupted-key-changes](interrupted-key-changes.md): A key change is stored beside its wallets, so that a crash leaves no doubt about the current key.
- [offline-key-change](offline-key-change.md): `change-key --from` failed, because the new wallet also signed for the account.
- [delayed-key-changes-in-the-cli](delayed-key-changes-in-the-cli.md): What the CLI can do about delayed recoveries on a version 2 chain.
- [lost-results](lost-results.md): An applied payment exited 1 if stdout was full.
- [height-between-commands](height-between-commands.md): The CLI keeps its verified height for as long as that state is current.
- [held-retry-permits](held-retry-permits.md): A node that holds a retry permit without a proof is avoided.
- [typescript-refused-sends](typescript-refused-sends.md): No answer of a node ends a TypeScript send as refused.
- [explorer-durable-keys](explorer-durable-keys.md): A browser crash lost a new key, so wallets and the outbox moved to IndexedDB.
- [explorer-net-result](explorer-net-result.md): `/sign` shows the simulated result of all steps, after royalties.
- [typescript-offline-options](typescript-offline-options.md): Offline signing ignored unknown keys.
- [typescript-listing-order](typescript-listing-order.md): A cached state let a delayed listing replace a cancellation.
- [typescript-delayed-recoveries](typescript-delayed-recoveries.md): The web clients replace the recovery key in each recovery.
- [explorer-key-changes](explorer-key-changes.md): Lagging nodes, exports, theft and the faucet each lost track of a key.
- [explorer-request-status](explorer-request-status.md): `/sign` called an executed swap expired, and lacked the repeat warning.
- [explorer-relaunched-links](explorer-relaunched-links.md): `/sign` called a request of the previous chain expired.
- [explorer-relaunched-outbox](explorer-relaunched-outbox.md): A relaunch hid pending payments, and their repeats had no warning.
- [explorer-dismissed-repeats](explorer-dismissed-repeats.md): Dismissing a payment without an outcome deleted its repeat warning.
- [explorer-relaunched-tickets](explorer-relaunched-tickets.md): Tickets that a relaunch carried over were not counted.
- [explorer-repeat-retention](explorer-repeat-retention.md): The outbox keeps the last 100 applied transactions to detect repeats.
- [explorer-stale-export](explorer-stale-export.md): A tab with a lagging node exported the replaced key.
- [explorer-admission-key](explorer-admission-key.md): A key change disabled a draw's admission key.
- [example-backend-restarts](example-backend-restarts.md): The example backend was stuck once a draw closed while it was down.
- [explorer-verified-height](explorer-verified-height.md): The explorer keeps its verified height across reloads.
- [typescript-retry-limit](typescript-retry-limit.md): The TypeScript SDK limits its concurrent retries.
- [explorer-odds](explorer-odds.md): Prizes of 0 coins counted as wins, and the average win was rounded up.
- [explorer-false-statements](explorer-false-statements.md): Thirteen false statements of the explorer, and which of their fixes have tests.
- [unbound-sellers](unbound-sellers.md): The net effect credited a sale to an owner that no signature binds.
- [recovery-of-an-emptied-account](recovery-of-an-emptied-account.md): The explorer paid for a recovery from the stolen account.
- [refusal-with-a-dead-endpoint](refusal-with-a-dead-endpoint.md): The Rust client asked for an outcome only after two refusals.
- [offline-listing-after-a-cancellation](offline-listing-after-a-cancellation.md): Why a safe cancellation fails a listing that is ordered by its expiry.
- [offline-listing-height](offline-listing-height.md): An offline signer needs a height from outside the file.
- [gaps-in-the-key-change-check](gaps-in-the-key-change-check.md): The check missed `transaction sign`, recovered keys and symbolic links.
- [sign-without-a-reachable-node](sign-without-a-reachable-node.md): `sign --no-precheck` failed on a read for its display.
- [endless-replacements](endless-replacements.md): A loop that signs after each expiry never ended for a payer without coins.
- [explorer-on-a-restored-chain](explorer-on-a-restored-chain.md): The stored height blocked a devnet that resumed from an earlier copy.
- [expiry-from-a-cached-state](expiry-from-a-cached-state.md): The age of a cached state consumed a short validity.
- [throwing-endpoint-callback](throwing-endpoint-callback.md): A logging callback ended a send with an exception.
- [errors-in-payment-examples](errors-in-payment-examples.md): The Rust payout raced, and the sponsor example failed.
- [refusals-without-knowledge](refusals-without-knowledge.md): Nodes and proxies that denied executed transactions.
- [resend-after-relaunch](resend-after-relaunch.md): Binding printed transaction bytes to their chain.
- [files-as-users-save-them](files-as-users-save-them.md): Encodings, symbolic links and semicolons.
- [explorer-after-relaunch](explorer-after-relaunch.md): Finding the previous chain's wallets.
- [explorer-tabs-across-a-relaunch](explorer-tabs-across-a-relaunch.md): An open tab never noticed the new chain, or its wallet.
- [misread-client-inputs](misread-client-inputs.md): Inputs that were misread or misreported, and a gap of the precheck.
- [rust-cosigner-had-no-height-check](rust-cosigner-had-no-height-check.md): The check of a signing height moved to the Rust SDK.
- [resend-advice-named-the-wrong-chain](resend-advice-named-the-wrong-chain.md): A timeout no longer adds the connected chain to bare bytes.
- [mint-missing-from-the-effects](mint-missing-from-the-effects.md): An issuer sees the editions that it mints for another account.
- [pending-recovery-to-an-unlinked-wallet](pending-recovery-to-an-unlinked-wallet.md): The new wallet of a pending recovery was told that it has no account.
- [slow-listing-of-a-cosigner](slow-listing-of-a-cosigner.md): A cosigner's wallet stored no start time.
- [slow-first-read-of-a-cancellation](slow-first-read-of-a-cancellation.md): Open: a bound from the call's start fails with a slow clock.
- [buyer-passed-on-its-own-item](buyer-passed-on-its-own-item.md): A purchase of one's own item hid its transfer.
- [listings-over-a-slow-link](listings-over-a-slow-link.md): Each queued listing read more of the history than the last.
- [signature-during-a-precheck](signature-during-a-precheck.md): A slow command checked the order of its listing too early.
- [slow-listing-raised-other-items](slow-listing-raised-other-items.md): Pending listings inherit numbers only for a shared item, and sends record cancellations.
- [resent-cancellation-revokes-a-listing](resent-cancellation-revokes-a-listing.md): Open: a rule by block timestamps fails with a fast clock.
- [operation-changed-after-the-call](operation-changed-after-the-call.md): TypeScript copies the arguments of a call before its first read.
- [copy-dropped-getters](copy-dropped-getters.md): That copy omitted the getters of a class instance.
- [unlinked-wallet-hid-its-key-change](unlinked-wallet-hid-its-key-change.md): An offline wallet passed for current while its key change could execute.
- [key-change-of-a-nonexistent-account](key-change-of-a-nonexistent-account.md): A stored change of a nonexistent account made `account show` fail.
- [new-wallet-inherited-a-key-change](new-wallet-inherited-a-key-change.md): The state directory of an earlier wallet made a new key count as replaced.

### Ledger rules

- [delayed-key-operations](delayed-key-operations.md): Version 3 orders recoveries by a signing height, and a replaced key cannot return for a day.
- [listing-from-a-lagging-node](listing-from-a-lagging-node.md): A listing waits for a state with every final block.
- [cancellation-beside-a-listing](cancellation-beside-a-listing.md): A cancellation that shares its number stores its block's limit.
- [waiting-listing-outranked-later-calls](waiting-listing-outranked-later-calls.md): A listing's number states the start of its call.
- [slow-first-read-of-a-listing](slow-first-read-of-a-listing.md): A client and a wallet record later calls; other clients remain open.
- [listing-history-type-error](listing-history-type-error.md): A TypeScript listing that read the history threw a `TypeError`.
- [group-outranked-later-calls](group-outranked-later-calls.md): A group that cancels and lists one item is ordered as its listing.
- [sale-that-reset-its-order](sale-that-reset-its-order.md): An item that returns within a group regains its sequence number.
- [listing-ties](listing-ties.md): A cancellation wins a tie, and a listing from the future fails.
- [disguised-sales](disguised-sales.md): One group can no longer hide a sale behind another item or a ticket; why the rest cannot be closed.
- [unsold-reservations](unsold-reservations.md): Unsold tickets get half of the state, and no longer raise the price of records.
- [version-3-rollout](version-3-rollout.md): New chains start with version 3 behind a genesis header of version 2, and no node signals by default.
- [applied-recovery-blocked-the-next](applied-recovery-blocked-the-next.md): The command line took a pruned receipt for a pending recovery.
- [recoveries-without-a-signing-height](recoveries-without-a-signing-height.md): Offline signers stated no height, and cosigners accepted any.
- [genesis-of-an-earlier-release](genesis-of-an-earlier-release.md): `genesis verify` assumed its own protocol version.

### Restarts, pauses and checkpoints

- [upgrade-at-a-snapshot-height](upgrade-at-a-snapshot-height.md): The previous release stored no certificate, so an upgrade in a pause left none.
- [stored-state-certificates](stored-state-certificates.md): A paused chain cannot sign a certificate again, so nodes store the newest.
- [proofs-in-a-pause](proofs-in-a-pause.md): Reads and sync with an uncertified tip, or with a group outside the key log.
- [checkpoint-url-in-a-pause](checkpoint-url-in-a-pause.md): The documented URL answered 503 in every pause, and the devnet hid it.
- [checkpoints-at-pruned-heights](checkpoints-at-pruned-heights.md): A pruning node skipped a checkpoint that contradicted its chain.
- [stale-pinned-block](stale-pinned-block.md): A pin that was confirmed long ago blocked snapshot sync.
- [foreign-checkpoints](foreign-checkpoints.md): Another chain's checkpoint stopped a node at every start.
- [expired-tip](expired-tip.md): A node with an expired tip needs outside information before it follows its old validators.
- [key-log-with-short-rounds](key-log-with-short-rounds.md): Proposers wait for the state signature while a change of keys needs it.
- [lagging-validator-in-the-upgrade](lagging-validator-in-the-upgrade.md): A needed validator behind its peers' retention deadlocked the upgrade from version 1.
- [pinned-block-of-version-1](pinned-block-of-version-1.md): A node proves a pinned block of version 1 by the parent IDs of its descendants.
- [checkpoint-option-after-an-upgrade](checkpoint-option-after-an-upgrade.md): An upgraded node could not compare a checkpoint that the previous release had pruned, and stopped.
- [restart-after-a-reported-pause](restart-after-a-reported-pause.md): A lagging checkpoint URL counted as a report of a pause.
- [unverified-blocks-were-served](unverified-blocks-were-served.md): A node served blocks above its expired tip before its checkpoint had verified them.
- [upgraded-archive-never-caught-up](upgraded-archive-never-caught-up.md): An archive of the previous release waited for a proof of its tip that no peer had.
- [unprovable-tip](unprovable-tip.md): A new archive stopped at a gap of the only archive.
- [forged-blocks-of-the-previous-release](forged-blocks-of-the-previous-release.md): An upgraded archive served them below a true snapshot.
- [certificate-of-a-replaced-chain](certificate-of-a-replaced-chain.md): A stale read after a snapshot described the unverified chain.
- [checkpoint-verified-before-its-snapshot](checkpoint-verified-before-its-snapshot.md): A crash before an installation left its checkpoints stored as verified.
- [forged-blocks-below-a-snapshot](forged-blocks-below-a-snapshot.md): An archive kept forged blocks below a true snapshot.
- [index-journal-behind-its-tables](index-journal-behind-its-tables.md): A truncated journal replayed a clear over newer tables.
- [index-of-a-converted-archive](index-of-a-converted-archive.md): A node that became an archive never indexed the blocks that it downloaded.
- [restored-validators-fork](restored-validators-fork.md): Keeping restored validators from forking the chain, and what no node can detect.
- [restored-validator-proposes-twice](restored-validator-proposes-twice.md): Own signatures at the paused height as evidence of a rollback.
- [backdated-block-after-pause](backdated-block-after-pause.md): Why no group signs a proposal that is older than a view.
- [recovery-was-undone](recovery-was-undone.md): Making an operator's recovery last until the fence.
- [dealings-lost-in-a-power-loss](dealings-lost-in-a-power-loss.md): Group files had no fsync, so one power loss could remove every copy.
- [old-backups-of-the-safety-log](old-backups-of-the-safety-log.md): A large block postponed the rewrite, and the previous release stores no identity.
- [backup-before-the-first-start](backup-before-the-first-start.md): A copy of an empty safety log passed for current, and a restored quorum forked from the genesis.
- [repeated-relaunch-registration](repeated-relaunch-registration.md): A second registration gave a used identity a complete, empty log.
- [aggregator-falsified-the-diagnosis](aggregator-falsified-the-diagnosis.md): A stalled collector verifies the aggregates that it reports.
- [paused-chain-without-a-snapshot](paused-chain-without-a-snapshot.md): A needed validator refused every snapshot below its stored blocks.
- [snapshot-below-unverified-logs](snapshot-below-unverified-logs.md): Open: three attempts made a node serve forged records.

### Peers and lanes

- [slow-name-lookups](slow-name-lookups.md): Two names that timed out blocked every dial, so each lookup has its own thread.
- [slow-readers](slow-readers.md): Slow readers filled the shared send queues; the flood by idle validators remains.
- [captured-observer](captured-observer.md): Faulty sources dropped an observer's transactions, so it retries through random validators.
- [skipped-groups](skipped-groups.md): Groups beyond a block's budget are routed again as new entries.
- [slashed-members](slashed-members.md): A slashed validator stays a peer for as long as it has duties.
- [private-chain-sample](private-chain-sample.md): Only the validator set decides whether internal addresses are dialed.
- [departed-guests](departed-guests.md): A subscription that followed its guest's disconnection was never removed.
- [groups-in-an-overload](groups-in-an-overload.md): Admission of atomic groups beyond the budget of the blocks.
- [groups-of-light-payers](groups-of-light-payers.md): All nodes refuse groups by what the final blocks show.
- [groups-of-new-heavy-payers](groups-of-new-heavy-payers.md): An overload of groups got no 429 if each payer sent one burst.
- [late-failed-verdict](late-failed-verdict.md): A batch that failed across a block was not verified again at that height.
- [fixed-handshake-timeout](fixed-handshake-timeout.md): A dial got 5 s whatever the network delay was.

### Archives and the index

- [archive-gaps](archive-gaps.md): Logs hold lost records, so recovery deletes nothing intact.
- [archive-catch-up](archive-catch-up.md): An archive takes a snapshot, fetches the skipped blocks and executes them.
- [archive-option](archive-option.md): An archive's directory stays one without the option.
- [long-gap-repair](long-gap-repair.md): Damaged heights are ranges, gaps take turns, and the scrub stores its position.
- [unreadable-snapshot](unreadable-snapshot.md): Recovery skips a snapshot that fails with EIO, and keeps its file.
- [relaunch-reads-only](relaunch-reads-only.md): A relaunch no longer runs recovery on the old chain's directory.
- [dealings-after-fallback](dealings-after-fallback.md): Only the dealings of ended groups are deleted.
- [pruning-boundaries](pruning-boundaries.md): Results and history records are pruned where the block log really starts.
- [lane-signatures-in-blocks](lane-signatures-in-blocks.md): Final blocks hold zeros in place of signatures that no node can verify.
- [new-indexed-node-took-no-snapshot](new-indexed-node-took-no-snapshot.md): Its first block on an expired genesis needed a proof that surveys missed.
- [index-avoidable-snapshot](index-avoidable-snapshot.md): A node with an index prefers blocks to a snapshot at any cost.
- [slow-blocks-after-a-snapshot](slow-blocks-after-a-snapshot.md): Blocks from a minority must arrive at a minimum rate.
- [index-errors-and-damage](index-errors-and-damage.md): Only confirmed damage removes a partition of the index, and gaps delete nothing.
- [index-journal-abort](index-journal-abort.md): The node verifies fjall's journals, and a panic disables the history for one run.
- [index-own-file-system](index-own-file-system.md): `index/` can be a mount point or a link, and can hold stray files.
- [index-version-1-prizes](index-version-1-prizes.md): The prizes of version 1 come from the replay's own state.
- [index-batch-size](index-batch-size.md): The index writes a large block in bounded batches.
- [indexed-heights-without-proofs](indexed-heights-without-proofs.md): A pruning node keeps the headers and history records of its indexed heights.
- [statement-of-a-later-account](statement-of-a-later-account.md): A statement checks its height before its account.
- [expiry-proofs-after-a-failed-read](expiry-proofs-after-a-failed-read.md): A failed read is no longer cached.
- [results-cache-size](results-cache-size.md): Cached block results are weighed by their heap size.
- [retired-id-copies](retired-id-copies.md): Results are stored and compared without a copy of their retired IDs.
- [backup-kept-obsolete-markers](backup-kept-obsolete-markers.md): The documented backup never removed a marker file.
- [re-enabled-index-was-cut](re-enabled-index-was-cut.md): The deferral of pruning ended as soon as the index opened.
- [withheld-ranges-after-a-second-fault](withheld-ranges-after-a-second-fault.md): Forged index rows, a failed start, and a true backup that counted as forged.
- [late-upgrade-of-the-only-archive](late-upgrade-of-the-only-archive.md): A late archive could not prove, or withheld, the blocks that it held.
- [expired-key-linked-forged-blocks](expired-key-linked-forged-blocks.md): A key's age counts in time, as for clients.
- [snapshot-verified-forged-descendants](snapshot-verified-forged-descendants.md): Stored blocks above a snapshot stay unverified.
- [quarantine-loop](quarantine-loop.md): Retention recreated the empty partition that a differing tip removed.
- [pause-postponed-a-link](pause-postponed-a-link.md): A link by signature is repeated until the tip is current.
- [reused-backup-hid-blocks](reused-backup-hid-blocks.md): A partial segment of an earlier backup hid intact blocks.
- [unverified-blocks-removed-an-index](unverified-blocks-removed-an-index.md): Forged blocks made a node quarantine its true history.

### Reads and proofs

- [receipt-search](receipt-search.md): An archive answered `unknown` for applied transactions, and now states why a search is incomplete.
- [height-of-an-answer](height-of-an-answer.md): Errors and receipt responses stated a newer height than the state that produced them.
- [poll-and-header-certificates](poll-and-header-certificates.md): A long poll missed a certificate that a header carried.
- [lagging-node-answers](lagging-node-answers.md): A lagging node denied draws and groups, and dropped transactions during its catch-up.
- [reads-after-a-restart](reads-after-a-restart.md): Current reads went backwards after a data loss, with short rounds and a slow clock.
- [fee-recipient-of-old-blocks](fee-recipient-of-old-blocks.md): An immutable block lost its fee recipient once its proposer had left the state.
- [version-1-beacons](version-1-beacons.md): Beacons of version 1 got 404 or 410 around the upgrade.
- [stopped-signers](stopped-signers.md): The diagnosis counted validators that had stopped after signing.
- [loosened-tests](loosened-tests.md): Weakened tests are strict again, and the audit requires its faults to act.
- [omitted-ticket-leaves](omitted-ticket-leaves.md): Only the whole ticket list proves that a node omitted no ticket.
- [unchecked-fields-of-draw-proofs](unchecked-fields-of-draw-proofs.md): A false closing time verified online, and the two SDKs accepted different files.
- [true-proofs-called-forged](true-proofs-called-forged.md): Lagging nodes, short key steps and the choice of a root made true proofs fail.
- [receipt-reads-missed-the-archive](receipt-reads-missed-the-archive.md): A pruning node's `unknown` no longer counts as a denial.
- [history-ended-at-a-shorter-index](history-ended-at-a-shorter-index.md): The last page of a history comes from the longest index.
- [one-endpoint-blocked-a-read](one-endpoint-blocked-a-read.md): Statements, account searches and waits survive a lying or dead endpoint.
- [relaunch-keeps-winners](relaunch-keeps-winners.md): Nodes store a beacon before they serve it, and a relaunch pays its winners.
- [altered-draw-proofs-online](altered-draw-proofs-online.md): Online verification accepted a false group ID and a false leaf count.
- [replay-of-a-relaunched-chain](replay-of-a-relaunched-chain.md): `bench` refuses a genesis that its model cannot hold.
- [pruned-answers-in-the-sdks](pruned-answers-in-the-sdks.md): Both SDKs report a pruned draw and an incomplete receipt search as `pruned`.
- [uncertified-last-block](uncertified-last-block.md): A lookup denied a payment that a relaunch had carried over.
- [lagging-archive-denied-a-receipt](lagging-archive-denied-a-receipt.md): A denial states its height, and replaces no uncertified receipt.
- [draw-closed-at-a-relaunch](draw-closed-at-a-relaunch.md): The beacon of height 1 needs no history entry in a draw proof.
- [old-draws-over-a-long-link](old-draws-over-a-long-link.md): A download of version 1 headers has no total timeout.
- [quotes-from-genesis-parameters](quotes-from-genesis-parameters.md): No version changes a parameter that a quote uses, so the code stays.
- [one-endpoint-emptied-every-history](one-endpoint-emptied-every-history.md): The lowest claimed `first_height` won, so one liar replaced every correct page.
- [pruning-index-failed-a-traversal](pruning-index-failed-a-traversal.md): TypeScript's iterator threw `pruned` when a correct index dropped a partition.
- [index-survey-timed-out-silently](index-survey-timed-out-silently.md): Unresponsive endpoints kept the search from the archive, and a history ended early.
- [one-endpoint-ended-a-draw-read](one-endpoint-ended-a-draw-read.md): A node's error code or an older state ended a wait for a draw.
- [typescript-exported-an-unreadable-proof](typescript-exported-an-unreadable-proof.md): TypeScript's parser of proof files accepted more than Rust's.
- [slow-or-restarting-node-behind-a-proxy](slow-or-restarting-node-behind-a-proxy.md): One node no longer makes a whole URL count as unindexed.
- [unequal-indexes-behind-a-proxy](unequal-indexes-behind-a-proxy.md): A history continues at the longer indexes behind one URL.
- [complete-history-stated-a-later-start](complete-history-stated-a-later-start.md): An archive's answer without entries was discarded with its range.

### Operation

- [proxies-during-a-pause](proxies-during-a-pause.md): Serving a pause when the first node is down.
- [devnet-resume](devnet-resume.md): Resuming a devnet after an exit or a failed start.
- [genesis-checks](genesis-checks.md): Checks that passed a damaged genesis.
- [launch-procedure-errors](launch-procedure-errors.md): Six errors in launching, relaunching and moving a node.
- [ignored-options](ignored-options.md): An expired checkpoint and an old seed address each hid a current one.
- [clocks-ahead-at-a-start](clocks-ahead-at-a-start.md): A quorum that restarted with clocks ahead settled draws, and why a reboot still can.
- [slow-clock-of-a-needed-validator](slow-clock-of-a-needed-validator.md): A paused chain did not resume after a slow clock was corrected.
- [small-backward-step-was-reverted](small-backward-step-was-reverted.md): An obsolete bound on the chain's time reverted a backward slew.
- [time-polls](time-polls.md): A chain that needed a paused machine did not resume, and which steps no node can confirm.
- [corrected-clock-confirmed-a-wrong-step](corrected-clock-confirmed-a-wrong-step.md): Validators reported the wrong time of their boot long after its correction.
- [stale-time-report](stale-time-report.md): Why a poll needs two passes.
- [ban-after-a-release-rollback](ban-after-a-release-rollback.md): A node of the previous release received queued time reports.
- [time-poll-participants](time-poll-participants.md): The budget of time queries, and polls by exited group members.
- [paused-virtual-machines](paused-virtual-machines.md): Nodes served stale state after a pause of their virtual machine.
- [cost-of-the-fixes](cost-of-the-fixes.md): Latency and CPU time before and after, on seven nodes.
- [purchases-expire-after-mass-restart](purchases-expire-after-mass-restart.md): A restart fence renews its producer's term, so the lanes take the backlog of an outage.
- [forged-data-after-a-change-of-options](forged-data-after-a-change-of-options.md): A pruning node's forged blocks and index rows outlived a snapshot.
- [lagging-node-behind-a-proxy](lagging-node-behind-a-proxy.md): One partitioned node behind a proxy failed a settled draw.
- [unequal-nodes-behind-a-proxy](unequal-nodes-behind-a-proxy.md): One 501 or 410 excluded a proxy that also had an archive.
- [absent-draw-from-a-lagging-state](absent-draw-from-a-lagging-state.md): Rust reported a closed draw as absent.
- [ticket-count-of-a-pruned-index](ticket-count-of-a-pruned-index.md): The explorer showed no tickets for a buyer.
- [rolling-upgrade-paused-the-chain](rolling-upgrade-paused-the-chain.md): The manual waited for synced instead of voting.
- [long-and-large-runs-of-version-3](long-and-large-runs-of-version-3.md): 440 processes under faults, and 24 for two hours.
- [slow-finality-confirmed-no-correction](slow-finality-confirmed-no-correction.md): Any block from after a correction confirms it.
- [time-poll-starved](time-poll-starved.md): Reports that arrive in bursts miss consecutive passes.
- [diagnosis-of-suspended-validators](diagnosis-of-suspended-validators.md): The diagnosis counted validators that awaited a confirmation.
- [diagnosis-at-a-suspended-node](diagnosis-at-a-suspended-node.md): A suspended node reported a completed beacon, and released clients rejected its diagnosis.
- [no-expiry-denied-a-payment](no-expiry-denied-a-payment.md): A query without an expiry ignored the blocks that the node lacked.
- [forged-record-linked-a-range](forged-record-linked-a-range.md): The records above a damaged block can be of two chains.
- [archive-block-prevented-a-snapshot](archive-block-prevented-a-snapshot.md): Open: executed blocks below a snapshot need a proof too.
- [key-path-from-the-pruned-height](key-path-from-the-pruned-height.md): The start keys lacked a retired group.
- [diagnosis-after-restarts](diagnosis-after-restarts.md): After restarts in a pause, the diagnosis listed running validators as absent.
- [unresponsive-node-behind-nginx](unresponsive-node-behind-nginx.md): Clients aborted before nginx reached the next node.
- [client-made-nginx-skip-the-archive](client-made-nginx-skip-the-archive.md): One client's request made the others' reads of old data fail.
- [stream-hung-at-a-silent-node](stream-hung-at-a-silent-node.md): An abort no longer reached the body of a response.
- [old-transaction-behind-a-proxy](old-transaction-behind-a-proxy.md): A shorter index's `not_found` was not repeated.
- [history-truncated-beside-an-unresponsive-node](history-truncated-beside-an-unresponsive-node.md): One failed request to a proxy ended the search for older entries.
- [search-stalled-at-an-unresponsive-node](search-stalled-at-an-unresponsive-node.md): Open: skipping the node with a short timeout broke healthy ones.

## Bugs and measurements after the release of version 4

- [amounts-without-their-unit](amounts-without-their-unit.md): Amounts of assets lacked their decimals.
- [applied-payouts-counted-as-remaining](applied-payouts-counted-as-remaining.md): Applied payouts were counted as remaining or refused.
- [audit-omitted-the-reward-limit](audit-omitted-the-reward-limit.md): The audit reported false violations on a busy machine.
- [block-age-with-a-late-clock](block-age-with-a-late-clock.md): The diagnosis called an old block new.
- [burned-items-kept-memory](burned-items-kept-memory.md): Burned items kept their memory.
- [catch-up-outran-the-index](catch-up-outran-the-index.md): A catch-up discarded the index's history.
- [check-omitted-history-urls](check-omitted-history-urls.md): `node --check` passed a malformed history URL.
- [checkpoints-did-not-bind](checkpoints-did-not-bind.md): A node voted below its checkpoint, and without comparing it.
- [clock-step-during-votes](clock-step-during-votes.md): A clock step during a block's votes was not held.
- [cost-on-shared-hosts](cost-on-shared-hosts.md): What a validator costs among 10,000, and on shared hosts.
- [data-path-at-high-load](data-path-at-high-load.md): The data path on busy hosts and at ten times the load.
- [draw-results](draw-results.md): One result for all players of a draw.
- [endpoint-error-in-a-review](endpoint-error-in-a-review.md): An endpoint's error could rewrite a review.
- [errors-in-a-payout-list](errors-in-a-payout-list.md): A payout list named the wrong line, and the way to skip an entry failed.
- [example-reward-channel](example-reward-channel.md): Two seasons of the example backend shared channel numbers.
- [expired-records-stayed-listed](expired-records-stayed-listed.md): Expired listings, offers and grants stayed listed.
- [failed-draws-moved-items](failed-draws-moved-items.md): A failed draw moved 255 items first.
- [failed-reads-were-permanent](failed-reads-were-permanent.md): One failed read ended a sync, a replay or a search.
- [forged-forward-with-a-later-height](forged-forward-with-a-later-height.md): A forger escaped its ban by stating a later height.
- [forged-snapshot-aborted-its-reader](forged-snapshot-aborted-its-reader.md): A forged snapshot aborted its reader.
- [full-disk-prevented-pruning](full-disk-prevented-pruning.md): A full disk prevented pruning.
- [full-size-run-of-version-4](full-size-run-of-version-4.md): Version 4 on 10,000 processes.
- [histories-omitted-sales-and-prizes](histories-omitted-sales-and-prizes.md): Histories omitted some sales, and the prizes of plays.
- [history-verify-wrong-verdicts](history-verify-wrong-verdicts.md): `history verify` passed a false store, failed true ones, and could run without end.
- [idle-connections](idle-connections.md): Idle connections excluded new clients.
- [idle-prepared-links](idle-prepared-links.md): Prepared links were down a quarter of the time.
- [index-compaction](index-compaction.md): The index at 30,000 transactions a second.
- [intermittent-ci-failures](intermittent-ci-failures.md): CI failed without naming a test.
- [intermittent-web-tests](intermittent-web-tests.md): Web tests that failed on a busy machine.
- [invented-block-fields](invented-block-fields.md): A node invented a certificate and a fee recipient.
- [lagging-index-ended-a-traversal](lagging-index-ended-a-traversal.md): A lagging index ended a traversal early.
- [lagging-node-denied-a-statement](lagging-node-denied-a-statement.md): A lagging node denied the account of a statement.
- [lagging-nodes-in-the-rust-client](lagging-nodes-in-the-rust-client.md): Lagging nodes held a send, and ended a list early.
- [lane-capacity](lane-capacity.md): A shortage of CPU time became a stall that sustained itself.
- [lanes-on-busy-hosts](lanes-on-busy-hosts.md): Lanes on busy hosts.
- [large-event-backlog](large-event-backlog.md): One large event stopped all submissions.
- [large-records-loaded-once](large-records-loaded-once.md): Each waiter decoded a large record again.
- [later-operations-in-rust](later-operations-in-rust.md): An operation of a later release stopped the Rust client.
- [launch-without-lanes](launch-without-lanes.md): A launch finalized only empty blocks.
- [market-audit](market-audit.md): The audit of the market.
- [market-replay](market-replay.md): The market in the replay and in the load.
- [market-review](market-review.md): A review of the market.
- [minimum-rate-shares](minimum-rate-shares.md): One address got every other address's retries refused.
- [name-lookup-for-each-dial](name-lookup-for-each-dial.md): Every dial resolved its name again.
- [offer-order-differed](offer-order-differed.md): The order of offers differed between nodes, and ignored the issuer.
- [pages-exceeded-client-limits](pages-exceeded-client-limits.md): Valid pages exceeded the limits of clients.
- [passkey-providers](passkey-providers.md): Sign-up refused some working passkeys.
- [prechecks-and-the-ledger](prechecks-and-the-ledger.md): Prechecks disagreed with the ledger.
- [proofs-for-another-question](proofs-for-another-question.md): Genuine proofs answered another question.
- [proposers-without-lanes](proposers-without-lanes.md): No transaction executed while no lane message arrived.
- [proxies-withheld-receipts](proxies-withheld-receipts.md): The supplied proxies withheld receipts.
- [pruning-node-lost-receipts](pruning-node-lost-receipts.md): A pruning node never repaired a receipt.
- [published-blocks-reported-as-pruned](published-blocks-reported-as-pruned.md): Published blocks were reported as pruned.
- [published-damaged-genesis](published-damaged-genesis.md): A publisher published a damaged genesis.
- [publisher-left-holes](publisher-left-holes.md): A publisher left permanent holes in its store.
- [pull-starvation](pull-starvation.md): Batches that no node held starved the pulls of later lanes.
- [purchases-at-a-lagging-node](purchases-at-a-lagging-node.md): A lagging node accepted purchases that it did not deliver.
- [read-errors-lost-intact-blocks](read-errors-lost-intact-blocks.md): Read errors cost an archive intact blocks.
- [record-reads-take-turns](record-reads-take-turns.md): One address starved the API with record reads.
- [records-behind-damage](records-behind-damage.md): Damage hid the intact records behind it.
- [recovery-of-other-wallets](recovery-of-other-wallets.md): A key change missed a recovery that other wallets had signed.
- [relaunch-memory-of-traded-items](relaunch-memory-of-traded-items.md): A relaunch needed six times a validator's memory.
- [release-promise-check](release-promise-check.md): The promises, checked before the release of version 4.
- [repeated-beacon-checks](repeated-beacon-checks.md): TypeScript streams each verified every beacon.
- [repeated-commands](repeated-commands.md): A repeated command paid twice.
- [replaced-archive-refused-to-start](replaced-archive-refused-to-start.md): A replaced chain's archive refused to start.
- [replaced-chain-verified-without-its-end](replaced-chain-verified-without-its-end.md): `history verify` passed a replaced chain that it never compared with the relaunch.
- [replaced-victims](replaced-victims.md): Why chosen victims miss the target on 24 nodes.
- [replayed-state-of-a-clock-step](replayed-state-of-a-clock-step.md): A state from a clock step passed as current.
- [restart-after-mints](restart-after-mints.md): A restart after bulk mints needed six times the memory.
- [restart-lost-recent-plays](restart-lost-recent-plays.md): A restart lost the proofs of recent plays.
- [restart-lowered-first-height](restart-lowered-first-height.md): A restart lowered an index's first height.
- [restored-key-inherited-a-foreign-log](restored-key-inherited-a-foreign-log.md): A restored key inherited the safety log of another identity.
- [retry-rate](retry-rate.md): Retries take only spare CPU time.
- [reviewed-limits](reviewed-limits.md): Reviewed limits.
- [salted-call-across-releases](salted-call-across-releases.md): A salted TypeScript call executed twice across an upgrade.
- [scrub-stayed-in-the-snapshots](scrub-stayed-in-the-snapshots.md): The scrub never left the snapshots.
- [seed-dials-in-a-stall](seed-dials-in-a-stall.md): A stall made every validator dial the seeds.
- [shared-page-turn](shared-page-turn.md): One busy address delayed everybody's events.
- [signing-log](signing-log.md): One log of what a wallet has signed.
- [slow-observers](slow-observers.md): Slow nodes started the defences against silent producers.
- [slow-readers-backlog](slow-readers-backlog.md): Slow readers got submissions refused on an idle uplink.
- [stale-safety-log-header](stale-safety-log-header.md): A damaged vote passed as a torn tail.
- [store-unreadable-for-a-web-server](store-unreadable-for-a-web-server.md): The supplied service made a store unreadable.
- [survey-outlasted-its-offers](survey-outlasted-its-offers.md): A survey outlasted its offers.
- [thousands-point-divided-a-price](thousands-point-divided-a-price.md): A thousands point divided a price by 1,000.
- [tickets-of-a-version-1-draw](tickets-of-a-version-1-draw.md): No result for a player of a version 1 draw.
- [typescript-cut-off-region](typescript-cut-off-region.md): A region that was cut off hid receipts from the TypeScript SDK.
- [typescript-large-pages](typescript-large-pages.md): A valid page exceeded the TypeScript SDK's response limit.
- [typescript-later-operation](typescript-later-operation.md): `getTransaction` failed for an operation of a later release.
- [typescript-list-traversal](typescript-list-traversal.md): A TypeScript list ended early while one index lagged.
- [typescript-prechecks](typescript-prechecks.md): TypeScript prechecks disagreed with the ledger.
- [typescript-proofs-for-other-questions](typescript-proofs-for-other-questions.md): The TypeScript SDK accepted true proofs for other questions.
- [typescript-signing-records](typescript-signing-records.md): The TypeScript SDK forgot what it had signed.
- [typescript-stream-start](typescript-stream-start.md): A new TypeScript stream skipped its first events.
- [typescript-thousands-point](typescript-thousands-point.md): `parseUnits` read 250.000 as 250.
- [typescript-unbound-credits](typescript-unbound-credits.md): `predictEffect` counted credits that no signature binds.
- [undialable-row](undialable-row.md): A row without a dialable validator halted the chain.
- [unsynced-recomputed-results](unsynced-recomputed-results.md): Recomputed results were not durable.
- [unusable-pending-transactions](unusable-pending-transactions.md): Transactions that could no longer execute kept their place.
- [upgrade-ignored-a-version-1-checkpoint](upgrade-ignored-a-version-1-checkpoint.md): The upgrade asked for the checkpoint that it had been given.
- [upgrade-kept-a-forged-snapshot](upgrade-kept-a-forged-snapshot.md): The upgrade kept a forged snapshot.
- [uplink-estimate-that-never-recovered](uplink-estimate-that-never-recovered.md): A slow link left a validator throttled for good.
- [version-1-pin-blocked-sync](version-1-pin-blocked-sync.md): A pinned block of version 1 prevented every later sync.
- [version-1-plan-refused-without-a-cause](version-1-plan-refused-without-a-cause.md): A plan of version 1 was refused as forged.
- [victim-schedule-in-a-stall](victim-schedule-in-a-stall.md): `pause_roles` delivered no victims in a stall.
- [volunteers-under-slowness](volunteers-under-slowness.md): Slowness recruited volunteers without bound.
- [web-market-review](web-market-review.md): Three client faults that a review of the market found.
- [where-the-time-goes-at-ff5317c1](where-the-time-goes-at-ff5317c1.md): Where the time goes at 10,000 validators: `ff5317c1`.
- [bursts-of-calls](bursts-of-calls.md): A burst of calls repeated one read, and queued purchases expired.
- [cancelled-subscription](cancelled-subscription.md): A cancelled `receive_event` never delivered, and hid expired trust.
- [key-change-without-a-home-directory](key-change-without-a-home-directory.md): A key change failed without a usable home directory.
- [repeated-list-on-a-new-testnet](repeated-list-on-a-new-testnet.md): A repeated list was refused on a testnet that had started anew.
- [shared-hosts-in-the-simulator](shared-hosts-in-the-simulator.md): The simulator could not show a collapse.
- [slow-clock-after-a-pause](slow-clock-after-a-pause.md): A slow clock stopped a client after every pause.
- [statement-page-retries](statement-page-retries.md): A long statement restarted after each refusal.
- [stream-replayed-blocks-after-a-pause](stream-replayed-blocks-after-a-pause.md): A stream that began in a pause replayed old blocks.
- [ticket-page-wins](ticket-page-wins.md): A large winner's ticket list took quadratic time.
- [distant-forgery-excused-later-ones](distant-forgery-excused-later-ones.md): A forgery with a distant height excused the later ones.
- [lost-first-history-segment](lost-first-history-segment.md): A pruning node ignored the loss of its first history segment.
- [short-logs-raised-oldest-height](short-logs-raised-oldest-height.md): Short logs raised a node's oldest height.
- [statement-beside-a-slow-node](statement-beside-a-slow-node.md): A statement waited for a slow node while a correct one was available.
- [steady-purchases-in-a-queue](steady-purchases-in-a-queue.md): A bound on concurrent calls made steady purchases miss their draw.
- [tests-on-two-cores](tests-on-two-cores.md): The tests did not finish on two cores.
- [activation-of-version-5](activation-of-version-5.md): Activating protocol version 5.
- [attested-pauses](attested-pauses.md): A pause of an hour delayed draws by another hour.
- [block-list-at-a-later-operation](block-list-at-a-later-operation.md): A block's list failed at an operation of a later release.
- [changes-of-the-set-in-an-outage](changes-of-the-set-in-an-outage.md): An exit or a join removed the running quorum.
- [cost-of-a-height](cost-of-a-height.md): What a height costs one validator.
- [cost-of-a-transaction](cost-of-a-transaction.md): The cost of a transaction.
- [cost-of-messages](cost-of-messages.md): What a validator spends on messages and wake-ups.
- [exits-that-took-several-key-setups](exits-that-took-several-key-setups.md): An exit took two or three key setups.
- [expired-records-revived](expired-records-revived.md): Expired listings, offers and grants applied again.
- [grant-ids](grant-ids.md): Grant IDs ran out.
- [pauses-in-a-row](pauses-in-a-row.md): Two pauses of four days needed the operators.
- [profile-at-960-validators](profile-at-960-validators.md): A profile at 960 validators.
- [reserving-series](reserving-series.md): A precheck missed reserved editions without an index.
- [tied-top-prizes](tied-top-prizes.md): A play protected only one of tied top prizes.
- [time-tables-in-the-report](time-tables-in-the-report.md): The testnet report shows where the time goes.
- [version-3-signatures](version-3-signatures.md): A transfer that was signed under version 3 took a repurchased item.
- [admission-leaks-in-a-burst](admission-leaks-in-a-burst.md): Single nodes admitted a burst that the others refused.
- [stall-under-chosen-victims-at-10000](stall-under-chosen-victims-at-10000.md): A stall under chosen victims at 10,000 validators.
- [where-the-time-goes-after-the-speed-work](where-the-time-goes-after-the-speed-work.md): Where the time goes at 10,000 validators: `4cf0795d`.
- [prizes-starved-groups](prizes-starved-groups.md): Draws with many item prizes starved atomic groups.
- [archive-rebuild-copied-segments](archive-rebuild-copied-segments.md): An archive's rebuild wrote 16 times its size.
- [copied-keys-block-a-bond](copied-keys-block-a-bond.md): Another account can register a node's keys first.
- [lane-control-messages](lane-control-messages.md): Late pushes multiplied the lanes' control messages.
- [maximum-fee-across-an-activation](maximum-fee-across-an-activation.md): The default maximum fee omitted the surcharge of the next version.
- [offers-behind-an-empty-page](offers-behind-an-empty-page.md): An offer behind an empty page was denied.
- [only-copy-at-a-paused-node](only-copy-at-a-paused-node.md): A latency test with paused producers passed only at its seed.
- [ordered-lists-with-many-items](ordered-lists-with-many-items.md): An ordered list of draws with many item prizes never started.
- [past-balances-rehashed-every-account](past-balances-rehashed-every-account.md): Each proof of a past balance hashed every account.
- [pending-entry-of-a-changed-list](pending-entry-of-a-changed-list.md): Rust's ordered sender sent a list beside another pending entry.
- [restarted-standby-term](restarted-standby-term.md): A correct validator restarted a standby term, and was slashed.
- [retries-prolonged-the-limit](retries-prolonged-the-limit.md): Refused retries kept a node's admission limit forever.
- [refused-entry-waited-for-its-chunk](refused-entry-waited-for-its-chunk.md): A refused transaction waited for the block of the others in its chunk.
- [pruning-removed-an-overlapping-segment](pruning-removed-an-overlapping-segment.md): Pruning removed an overlapping segment with retained blocks.
- [effect-omitted-the-signers-escrow](effect-omitted-the-signers-escrow.md): A net effect omitted the signer's escrow.
- [repeated-purchase-reported-refused](repeated-purchase-reported-refused.md): A repeated purchase was reported as refused, although the first had applied.
- [scoped-key-never-expired-after-a-relaunch](scoped-key-never-expired-after-a-relaunch.md): After a relaunch, a scoped key's transaction never expired in TypeScript.
- [where-the-time-goes-after-the-congestion-fixes](where-the-time-goes-after-the-congestion-fixes.md): The second run at 10,000 validators, with its faults.
- [replay-abandoned-slow-blocks](replay-abandoned-slow-blocks.md): The replay never fetched a block that took over 10 s.
- [ci-on-eight-cores](ci-on-eight-cores.md): How many fault schedules run at once.
- [last-checks-of-version-5](last-checks-of-version-5.md): What the fixes cost, and an observer that stalls behind a very fast chain.
