# Genesis ceremony

## Problem

The first groups need keys before there is a chain to carry a DKG or a beacon to sample members. Test networks of up to 1,000 validators must be quick to create.

## Source of the keys

| Option | Cost | Result |
| --- | --- | --- |
| Trusted dealer | not measured | Rejected: one machine knows every group key, and tests would run a path that a real network must not use. |
| DKG without the members' checks | not measured | Rejected: the report step would never run at full size. |
| Every DKG step, in one process | 13 s (73 s CPU) for 4 groups of 400 with 128 dealers; 49 s (336 s CPU) for 20 groups | Chosen. |

The figures are single runs on 32 cores at a load average of 46 to 76. They rest on the batched share check of `dkg-share-checks.md`.

The steps are pure functions that leave authentication and broadcast to the caller. The callers are the in-process runner and the `genesis` commands.

## Seed

Reasoning: the chain ID commits to the group keys, so it cannot be the DKG's context. The context is a hash of the parameters, the dealer count, the registrations and the group ID. It also seeds the sample of members and dealers. The hash of the registrations seeds the order of the validator set, so that one operator's consecutive registrations do not fill a row of the overlay grid.

The last party to register can try many keys and keep the best sample. With 30% faulty, one group of 400 has a faulty majority with probability 2^-57.8, but a sample of 128 dealers contains 80 faulty ones with probability 2^-45.5, or about 2^-38 over 200 groups. A determined last registrant could search that far. A public launch therefore needs a seed that is fixed after registration closes, such as an external beacon value.

Reasoning: a seed alone moves the search to the coordinator, who could drop a registration, reorder them or change a parameter after seeing it. So `plan` first prints a hash of the registrations and parameters, which is published before the seed exists, and each operator passes both values to its own commands.

## Files as the broadcast channel

All of this section is reasoning. The tests run 4 and 8 operators; no larger ceremony has run over files.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is signed | The whole file, with its kind and a hash of its inputs. | Relying on a dealing's proofs: they do not cover the ciphertexts, so a carrier could change one and have an honest dealer convicted. |
| A dealing that arrives late, or in two versions | A report is signed for the hash of the dealings that its member saw, and counts only for that set. | Counting any report: a member would vouch for a share that it never checked. Listing the dealings in each report: 4 KB for each member of each group. |
| Parameters | Given to `plan`, and checked again by `finish` and `verify`. | Given only to `finish`: the group size and count determine the samples. |
| Two registrations with one key | An error that names both. | Keeping the first: the encryption and network keys have no proof that ties them to an identity, so a copy could displace the original. |
| Owner accounts | An operator registers a public key, and the plan numbers the accounts. | An account index: nobody knows it before the allocation exists. |

## State

| Data | Size for a group of 400 (computed) | Location |
| --- | --- | --- |
| Summed ciphertexts, ephemeral keys, dealing hashes | 21 KB | State: a member recovers its share from its identity key alone. |
| Public polynomial | 19 KB | A genesis file, with its hash in the state: only members use it. |
| Dealings | 4.1 MB | Discarded. Every devnet member reports, so no late complaint can need one. |

Reasoning: hashing 200 groups and 10,000 validators, about 6 MB, for each block would be wasted, since only heartbeats change. The state has four parts that each cache a hash. The hashes are recomputed on decoding and never stored, so a snapshot cannot pair forged content with a genuine hash.
