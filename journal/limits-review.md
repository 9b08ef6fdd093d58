# Review of the documented limits

A model that had written none of the code reread every "Limits" section, and asked what one account, one client or 3,000 of 10,000
validators can do with each. It read the replica's repair, votes and safety log, the transport, the chain's recovery, and parts of
the lanes and of synchronization. Nothing ran above 7 processes and no power was cut, so figures at 10,000 validators are computed.

It found no fork, second beacon, repeated execution, backward read or steered draw. Three limits hid faults that stop a node.

## Faults

All three are fixed.

| | Fault | Test |
| --- | --- | --- |
| 1 | One client without a key could stop a node whose hard `RLIMIT_NOFILE` is 4,096, which is the kernel's default. | `validator_writes_a_snapshot_and_admits_a_guest_despite_idle_peer_connections` |
| 2 | Two validators could fill any node's uplink with 6 kB/s of requests. | `requests_of_all_faulty_peers_cost_less_than_40_mbit_per_second` |
| 3 | A block that retires 5 million IDs costs a few million coins, and could exhaust a node's 1 GiB of memory. | `retirement_allocates_less_than_60_bytes_for_each_id`, `large_record_yields_the_same_proofs_without_loading_its_retired_ids` |

### File descriptors (1)

The API had a share of the descriptors, but the transport had none, and the manual advised a limit of "several thousand". The
transport holds 4,096 handshakes, and five connections of each registered peer while four are closing. With the API's 8,192, that
is 27,000 at 3,000 faulty validators. On a devnet with a limit of 4,096, idle connections to the peer port ended a node at its
next snapshot with `Too many open files`.

| Option | Assessment |
| --- | --- |
| Refuse to start below the worst case | Complete, but a node that runs today would not start once the set has grown. |
| Give the transport a fixed half | A collector could be refused while the API's half is unused. |
| **Close a new socket whose descriptor is among the highest** | Chosen. The kernel assigns the lowest free number, so this needs no shared counter, and changes nothing below seven eighths of the limit. |

Handshakes also take at most a quarter, so idle connections exclude no peer. Faulty validators can still exclude new inbound
connections from a node with a low limit. That node keeps its connections and its files, and has a sixteenth of the limit for dials.
No test has that many registered peers.

### Responses (2)

The budget counted each peer's requests, not bytes. One peer could request a proposer's batch of 128 KiB 64 times a second, which
is 67 Mbit/s. In a long pause, a status of 30 bytes draws 128 skip certificates, or 168 kB, at the priority of votes. The test's 480
validators and 8 guests drew 4,829 Mbit/s from one replica.

| Option | Assessment |
| --- | --- |
| One total | A flood would also stop the repair of correct neighbours. |
| A small rate for each peer | Each needs a burst of one batch, and 3,000 such bursts take an uplink for 30 s. |
| **A total for each class of peer and kind of response, with a reserve for peers within their share** | Chosen. The others were not built. |

A share is divided among the peers that have lately made requests. Dividing it among all connected peers would have let one flood
reduce an observer to under 1 kB/s. `serves_a_correct_peer_of_each_class_during_a_flood` checks the reserve.

### Retired IDs (3)

Execution concatenated and sorted the runs of the expiry, and then built a Merkle tree of 64 bytes for each ID. With 4.1 million IDs,
`measure -- limits` peaked at 762 MiB, of which 136 MiB are the genesis state. Any client could then make two threads each read
and decode the results, which is 360 MB for each at the bound (computed).

| Option | Assessment |
| --- | --- |
| Lower the bound to 2 million | The first plan, because it shrinks every copy. But seven blocks below the congestion target would fill an expiry at the base price, and exclude a quarter of a draw's remaining purchases. |
| Decode one record at a time | The record, its decoded form and the cached results still take 540 MB. |
| **Keep the bound and remove the copies** | Chosen. No rule, root or format changes. |

Runs now merge through a heap, and execution builds a `RetiredTree` of 4 bytes for each ID. The same case peaks at 562 MiB. A client's
request leaves the IDs of a record above 32 MiB on the disk: it verifies the checksum in chunks, and searches and proves with range
reads. The inclusion distances and the tree stay in memory, which is 40 MB at the bound. A peer's repair request gets the stored
bytes, without decoding and encoding them.

These are single runs of the ledger alone; no whole node has run at the bound. There, the parent state's runs, the results and their
encoding for the log still take about 180 MB each, as does the one record that is cached for peers. Recovery, an archive's scrub and
any read of a record of version 1 still decode the whole record.

## Delays that are now bounded

Three choices among peers favoured whoever was first or most numerous. Each test below fails with its fix disabled.

### The order of sync responses

The peer with the lowest recent cost went first. If 3,000 that had cost nothing each requested a chunk, a peer that had had one response
waited 3,000 MiB / 5 MiB/s = 10 minutes. While over 32 registered peers wait, grid neighbours now get half of their bytes. They are served
in round-robin order, since an order by cost would let 60 idle faulty neighbours repeat the attack. With those 60, a correct one waits a
computed 24 s for each response, or 32 s if guests flood too. That exceeds a request's lifetime of 20 s, so it may have to retry.
The test is `serves_a_neighbour_within_16_seconds_while_3000_previously_idle_validators_flood`, which has 30 faulty neighbours.

### Subscriptions

`Subscribers` served the first 16 registered peers. Refusing members of the set would not help, since 16 faulty ones can exit. A full node
now prefers those that sign without a position in both grids, and breaks ties by a hash of its seed and the peer. Faulty validators can
also have that priority while they join or exit. Against `F` of them, a correct one has a slot at `16 / (F + 1)` of the nodes, and replaces its
sources until it finds one. The test is `exited_group_member_receives_artifacts_despite_480_faulty_subscribers`.

### Detours

If 3,000 faulty validators connected to a node, nine in ten of its detours were faulty. `choose_next_hops` now samples the grid and the
mesh, and other peers only if none of those is connected. The test is
`samples_detours_from_the_grid_and_mesh_despite_3000_other_connections`.

## Not fixed

These were found by reading. Each costs time or memory, and none gives a wrong result.

- **Idle faulty peers precede a peer that is no grid neighbour in `RequestQueue`.** That applies to most sources of a snapshot, and to a
  pending validator. It can still wait 10 minutes at a flooded server. A download fails after 150 s, but only if all its sources are
  flooded, and each survey adds about 17.
- **An observer samples its first hops from all connected validators.** Faulty ones that connect to it can dominate them. Using only
  its four sources would change the route of all its entries in a healthy network, and was not tried.

## Dismissed

### An expired tip

A forged continuation needs a quorum of the tip's validator set. 30% have that only with the keys of another 37%, after those have
left and unlocked. A validator that returns to a live chain with an expired tip installs no snapshot and answers 503. If it falls
back, it votes only where its safety log permits. The exposure in [guarantees.md](../docs/spec/guarantees.md) is stated correctly.

### Clocks that are ahead

A correct validator prepares no block that is over `2D` ahead of its clock, and follows no block's time by itself, so 30% cannot
advance the chain's time step by step. They do lower the number of wrong clocks that it takes, from 67% to 37%. Those validators count
as faulty, so that is outside the assumptions. Bonds also need their heights, so they would not unlock early.

### Power loss

| Point | Why recovery is right |
| --- | --- |
| After a prepare vote | The body precedes the vote in one log. A restart passes its lane batches to the data path, which serves them. |
| During compaction | The rewrite is atomic and in order with the appends. Height `h` is dropped only at a node that has stored block `h`. |
| Between a block and its results | The block is synced before the state is published, and replay compares and rewrites the results. |
| Between the partial syncs of a snapshot | They touch only a temporary file. Results and history are synced before its rename. |
| Before a results digest is durable | An entry has a checksum, and the scrub restores it. A digest is used only to repair damaged results. |
| During the migration's history records | Replay starts from a state of version 1, truncates the history to that state, and migrates again. |
| During a snapshot's installation | Each log that does not reach the recovered tip is cleared. |

### The expiries of a draw's purchases

An expiry is the lower of the default and the draw's, so only the last minute's purchases share the four heights. At 30,000 tx/s that
is 1.8 million, or 450,000 at each, and about 600,000 with other traffic. The bound is 5 million. The bound of 500,000 applies only
beyond the default distance, which those purchases never are. Scaled from the measured 1.3 s for 4.1 million, each of the four blocks
takes 0.2 s longer. The two cached results then hold about 75 MB, which no run has measured.

### 10,000 validators

| Suspicion | Result |
| --- | --- |
| A collector's connections | A vote collector has 600. A share collector has 400 for each group that it serves, which is about two. |
| The floor of each node's admission | 4 KiB at each node is two blocks in all for each class, against an eighth of one at 640 nodes. The excess waits at the entry nodes, so an overload adds about two rounds there. |
| Restart fences after a mass restart | A proposer's batch holds about 1,400, so they take at least 8 blocks without lanes. Nodes vote by fallback meanwhile. |
| Guaranteed buffers of 3,000 faulty peers | 6 MB in each mailbox queue, 6 MB of deferred messages, and 96 MB of send queues. |
| Evidence that few nodes hold | A holder submits it with probability 0.64% at each height, so one holder takes 13 minutes on average. |
