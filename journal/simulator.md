# The deterministic simulator

## Problem

Consensus defects need rare combinations of delay, crashes and faulty validators. Finding them takes many schedules against the production state machine, and fixing one takes an exact repetition. Figures are from a shared AMD EPYC guest.

## Options

The comparison is reasoning; only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Signatures | Real BLS: about a millisecond for each check, against 1 µs for a whole event as measured now. Signatures that always verify: the paths for invalid shares and aggregates would not run. | A product of key and message modulo 2^128. It is linear like BLS, so a wrong bitmap or a repeated signer fails. |
| Faulty validators | A second implementation of the protocol, which would have to follow every change | The production replica as a twin, or with its output altered |
| Oracle | Forks only. A fork needs a defect and 30% faulty validators on the right sides at once. | Also the invariants that the safety argument uses, checked at the first message that breaks them |
| Rolled-back logs | Exempt the validator from all checks | Exempt it only until its fence is final, so that the fence itself is tested |

The group held at 200 shares is among 700 validators. With 600, crashing 200 members leaves 400 validators, one short of the quorum.

## Defect found: slow return after a long pause

Counterexample: 4 validators and a selected group of 2. One member crashes, and the other three validators skip 5,000 views. The member returns, and may sign a fresh block only when it holds all 5,000 skip certificates. It got 32 for each status message, one every 250 ms. The next block was final after 45.3 s; the target is 30 s.

| Option | Result |
| --- | --- |
| Ask again as soon as an answer arrives | Reasoning: the round trip is close to the status interval, so it gains little |
| 128 certificates in an answer | Measured: 15.1 s. With 10,000 validators an answer is about 170 KB, close to one batch. Chosen. |

The time is still linear in the pause. Computed: the 30 s target holds up to about 12,000 views, or five days, ignoring the time to verify the certificates. The log and the heap are linear too, at 55 and 315 bytes for each view. A constant bound would need a different justification rule.

## Runs

| Commit | Seeds | Result |
| --- | --- | --- |
| The first simulator, on the first consensus code | 0 to 114,999 | No violation |
| `81418a0` | 0 to 99,999 | No violation; 17 min of CPU time on a shared AMD EPYC guest; 1.0 billion events; 768,636 blocks, 58,695 of them after view 0; 713,383 restarts; at most 33.1 s of virtual time to a final block, and 35.1 s to full recovery |
| `cf388f5` | 100,000 | No violation; [figures](../docs/benchmarks.md#simulations) |

No violation on new code suggested a weak simulator, so the mutation check is the control. At `5ef9f07`, seeds 0 to 1,999 detected all nine mutations without help from the directed schedules, and at least one directed schedule detected each as well.

One expectation was wrong: twins across a partition of 10 validators did not fork under the majority quorum with that scenario's seed. The scenario with 100 validators did, as did the random seeds.

Reading the fence suggested that a node which recovered from a lost log might take its own older signatures for a rollback when it fetches the chain again. `recovered_log_stays_complete_when_the_chain_is_fetched_again` does not reproduce it. Reasoning: it needs a final heartbeat whose signed height is below the node's last earlier signature, and a correct proposer includes a heartbeat at about the height at which it was signed. The effect would be a log that stays incomplete until the next fence, which is safe.

## Key setup and synchronization

No simulator combined these with consensus. Fake DKG arithmetic would have been fast, but the participant and the sync client verify real signatures, so both would have needed further seams. Schedules with real keys need none, and cost about 4 s each against 0.1 s. CI therefore runs 16 of them beside the 5,000 with fake keys. They found [a defect of the restart fence](restart-fence.md#time-from-a-restart-to-voting) that the synthetic membership hides.

The other harnesses stay, because each reaches what real keys cannot afford: days of churn, snapshots of 4 GB on slow links, lanes at 10,000 nodes, and an outage in every phase of a DKG.
