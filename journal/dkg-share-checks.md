# Checking DKG shares

## Problem

A member checks its share of 128 dealings with 201 commitments each, within 4 s of CPU. The genesis ceremony does that for 4 groups of 400 members in one process. A passed check must hold for whichever subset of dealings qualifies later.

Measured figures come from the `measure_costs` example: one thread of a shared AMD EPYC guest, median of 5, slowest member index. Totals are computed from them.

## One evaluation or 128

| Option | One member | Ceremony, CPU | Sound |
| --- | --- | --- | --- |
| Evaluate every dealing | 0.71 s | up to 1,136 s | yes |
| Check the plain sum | about 0.04 s | about 15 s | no |
| Check a weighted sum | 0.87 s + 9.1 ms | 18 s | yes |

The plain sum fails when two dealers add `+e` and `-e` to one member's shares. The member reports no complaint, one of the two dealers is then excluded by a different complaint, and the member is left with an invalid share after the report phase. The test `batch_detects_errors_that_cancel_in_the_sum` builds the cancelling pair. Rechecking after qualification finds the error too late for the report to mean "I hold a valid share".

Reasoning: the weights need not be secret, only unpredictable when the dealings are fixed. A dealing and the member's registered key determine the decrypted share, so a hash of all dealings fixes every error before any weight. Errors then cancel with probability about 2^-128 for each attempt. Public weights let all members share one weighted polynomial, and need no random number generator.

The weighted sum is slower than single checks for one member, because it takes 201 multi-scalar multiplications. **Decision:** a node calls `verify_share` for each dealing, and the ceremony uses `DealingBatch`.

## Subgroup checks

Decompressing the 25,728 commitments takes 0.93 s. An earlier microbenchmark gave 36 µs for a G2 decompression and 106 µs with the subgroup check, with variation of up to 1.8x between runs.

| Option | Decode and check | Result |
| --- | --- | --- |
| Check every commitment | about 3.4 s (computed) | Sound, with no margin under 4 s |
| Check none | 1.6 s | Unsound |
| Check a random combination | not measured | Unsound without repetition |
| Define a commitment as its G2 component | 1.6 s | Chosen |

Reasoning for the unsound options: with no check, a dealer can add components of order 13 that vanish at some member indices, so that members disagree on its dealing, and that can leave the summed polynomial outside G2. The cofactor's factor 13 also lets such a component pass one random combination with probability 1/13.

The curve group is the direct product of G2 and a group of coprime order, so projection onto G2 is a linear map. A dealing with other components is then an alternative encoding of a dealing inside G2, and gives its dealer no new ability. The code projects each evaluation and each summed coefficient, after a subgroup check that honest inputs pass. Members and judges run the same function, so their verdicts agree. The constant term keeps a strict check, because non-members sum it into the group key.

Two risks remained in `blst`: its scalar multiplication assumes G2, and its table for small multi-scalar multiplications holds multiples up to 8 with no allowance for an unexpected identity. The code uses plain double-and-add outside G2, and no point of the curve other than the identity has order below 13. A test in `curve.rs` covers points of order 13 for each of `blst`'s three algorithms.

## Proofs

Reasoning: the proofs bind the context and the dealer index, and not the ciphertexts, which the dealer's transaction signature covers. `Complaint::create` repeats the public check, so that no caller can reveal the secret for a copied ephemeral key. Member keys need no proof of possession: a member that copies a key cannot produce the DLEQ proof, and the mask covers the member index.

## Mutations

Each of these temporary edits made a test fail: constant batch weights; no projection; no DLEQ check; no public check before a complaint; no dealer index in the context.
