# Model-checking the finality rules

## Problem

A fork needs a rare order of votes, certificates and restarts, which random simulation can miss. A model in a separate language would check a copy of the rules. `crates/testkit/tests/finality_model` searches all states of one height, and takes every decision from the production `Finality` type.

## Model

There are 4 validators, 3 views and 2 blocks. One validator is Byzantine and signs everything, so a certificate exists once 2 correct validators have voted for it. Both blocks may be notarized in every view, any timer may expire at any time, and a certificate may reach any validator at any later time, or never.

- **Fork:** both blocks have a commit certificate.
- **Deadlock:** with the Byzantine validator silent, the correct ones exchange certificates and still can neither finalize nor reach an unused view with a justified proposal. They count only the votes that a replica retransmits or can still cast, and get no new notarization in the current view.

## Reductions

A rough estimate for one transition for each delivery was 10^10 states, so that version was not built. A plain breadth-first search was enough with these:

| Reduction | Why it is sound |
| --- | --- |
| A step delivers a set of certificates and then casts one vote | Nobody else observes a delivery, and a certificate stays available. The test asserts that the order of delivery does not change `Finality`. |
| Every step starts from the log | A restart that loses unsynced certificates is then the same as not having received them. The test asserts that replaying the log gives the state that was in memory at the vote. |
| Only minimal sets are delivered | The remainder can arrive later. The deadlock check covers larger sets by trying every subset of the certificates that are in no log. |
| Sent votes are counted, up to the quorum | Only the existence of a certificate matters |
| Validators are sorted and blocks swapped | The rules compare block IDs only for equality |

## Results

The 7 tests take 8.4 s together on 2 cores in the dev profile. For a violation, the count is the states discovered before it.

| Rules | States | Result |
| --- | --- | --- |
| Production | 1,994,797 | No fork or deadlock; all 15 certificates are reachable |
| Production, 5 validators, quorum 4, 2 views | 91,419 | No fork or deadlock |
| Majority: 5 validators, quorum 3, 2 views | 47,554 | Fork in 8 votes |
| Commit after skip | 376,000 | Fork in 10 votes |
| Skip after a commit and a restart | 601,901 | Fork in 10 votes |
| No justification | 114,697 | Fork in 8 votes |
| Commit logged without its prepare certificate | 131 | Deadlock in 4 votes |
| Timer starts only on a notarization | 1 | Deadlock in the initial state |

The shortest counterexamples, with correct validators numbered from 0:

- **Majority**, the analogue of 201 of 400. Validators 0 and 1 prepare and commit A, and 2 and 3 do the same for B, all in view 0. The Byzantine validator completes both quorums.
- **Commit after skip.** In view 0, validators 0 and 1 prepare A, 0 and 2 skip, and 1 and 2 commit A. The skip certificate justifies B in view 1, where 0 and 1 prepare it and 0 and 2 commit it.
- **Skip after a commit and a restart.** Validators 0 and 1 prepare and commit A, and 2 skips. Validator 0 restarts without the record of its commit, and skips. B becomes final in view 1.
- **No justification.** A becomes final in view 0. Validators 1 and 2 enter view 1 on its prepare certificate and prepare B anyway, and 0 and 1 commit B.
- **Commit without its certificate.** Validators 0 and 1 prepare A, and 2 prepares B. Validator 0 alone receives the certificate for A, commits and restarts. It may not skip, 2 may not prepare A, and nobody holds a certificate, so no vote can reach 3.
- **Timer on a notarization.** Nobody ever skips a view without a notarization. The counterexample has no steps because the model promises no notarization in a view in progress. That can really happen: each correct proposer logs its proposal and restarts before sending it.

[latency-steps.md](latency-steps.md#step-6) adds prepare votes that precede the notarization.

## Mutations

Each of these temporary edits of `finality.rs` failed the production test:

| Edit | Detected as |
| --- | --- |
| Prepare twice in a view | Fork |
| Commit ignores an earlier skip | Fork |
| Any prepared block is justified | Fork |
| A jump over views keeps the skip floor | Dependence on delivery order |
| A late skip certificate does not lower the floor | Dependence on delivery order |
| Votes of the previous view are dropped | State changes across a restart |

## Not covered

The model has its own log, and a complete exchange of certificates. It does not run `SafetyState`, the restart fence, the repair protocol, aggregation or the storage of bodies, and it has one height.
