# Journal

Each entry records one decision as it was made, with its options, numbers and failures. Its paths and figures are those of that time. The [manual](../docs/README.md) describes the present.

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
- [block-repair](block-repair.md): A separate protocol for repairing blocks.
- [ledger-state-layout](ledger-state-layout.md): The ledger's layout in protocol version 1.
- [key-log](key-log.md): Following group keys, before key paths.
- [draw-proofs](draw-proofs.md): The first format of draw proofs.
- [client-failover](client-failover.md): The first rules for changing node.
