# A launch finalized only empty blocks

## How it showed

A model that ran 10,000 validators with 500 ms rounds saw 37 of 37 blocks without a restart fence, so no lane started. The diagnosis said `running`. Another model reproduced it with 200 nodes on uplinks of 1 Mbit/s, and with 24 restarted nodes whose public proposers were paused.

## Cause

Only a proposer's own batch can carry the first fences. Ranks 0 to 2 collected up to 128 KiB of them, which spread by announcement and request, one hop at a time. Once their hold had expired, a rank without any batch won. Private ranks never had one.

An earlier run of 10,000 validators with 500 ms rounds did launch. Its commit changes nothing in the proposers' batches, and its record does not say how many blocks that took. One timely batch ends the stall, so that was probably chance.

## Fix

The scheduled producers' heartbeats flood the mesh in existing `Forward` messages, while fewer than half of the lanes are live. Every validator builds the same batch of them. Any rank can propose it, and a node that has built it needs no download. The larger batches of the public ranks still compete, because a small network then gets every fence from one block.

A longer hold would not help against paused proposers. Fences in the header, or a rule that makes an empty block incomplete by its body, would change what members sign. A faulty proposer can still make one empty block.

The diagnosis reports `paused` with the reason `lanes` once a fence or an accepted transaction has waited through the stall timeout and four empty blocks.

## Tests

`launch_starts_its_lanes_within_three_blocks` and `restart_of_every_validator_starts_the_lanes_within_three_blocks` drop either every proposer's batch or every public proposal. `chain_of_empty_blocks_is_paused_while_restart_fences_wait` covers the diagnosis.

On real processes, three runs of each set-up on an idle machine with 32 cores:

| Blocks until a lane starts | `ff5317c1` | `2b43edb4` |
| --- | --- | --- |
| Launch of 200 nodes, 500 ms rounds, uplinks of 1 Mbit/s | 5; none in 13; none in 14 | 2; 2; 2 |
| Restart of 24 nodes, public proposers paused | None in 7, three times | 1; 1; 1 |

No launch of 10,000 validators has run with the fix.

## Cost and limits

While lanes are down, a node sends each producer's heartbeat to its 24 mesh peers at most: about 25 kB for each height.

An attacker that paused the public proposers and also each producer before its term still kept the fences out, since no standby term opened before its producer's fence was final. A node that falls back now takes its own vote in a header's certificate as that proof, from the fifth block on. This needs no new protocol version. It trusts the safety log as the fallback's votes do, so a volume that was rolled back in place could equivocate in a standby term. Scheduled terms still need the fence, because a node publishes in them unconditionally, also while it catches up. The test is `standby_lanes_start_after_a_restart_while_proposers_and_producers_are_paused`.
