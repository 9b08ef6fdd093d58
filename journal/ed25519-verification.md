# Ed25519 verification

## Problem

Every node verifies about 15,000 signatures in each block, and nodes on different CPUs must accept the same ones.

## Library

Figures are µs for each signature in a batch of 3,000, from an earlier microbenchmark on an AMD EPYC guest. "Without" is the same CPU with the IFMA backends disabled.

| Option | With AVX-512 IFMA | Without | Notes |
| --- | --- | --- | --- |
| `ed25519-dalek` | 16.8 | 24.1 | From its source: batch and single results can differ on small-order components |
| `ed25519-zebra` | 16.5 | 23.9 | ZIP-215 |
| `commonware-cryptography-curve25519` | 4.6 | 30.5 | ZIP-215, alpha, fixes the message framing |

**Decision:** zebra signs and verifies single signatures, and verifies batches without IFMA. commonware verifies batches with IFMA. `measure_costs` shows 3.1 µs for each signature on that path.

Two implementations are a consensus risk. The differential tests cover the 196 small-order cases of ZIP-215, 64 mixed-order cases, a non-canonical `s`, non-points and bit flips, and found no disagreement on a CPU with IFMA. The direct commonware dependencies are pinned exactly.

The cost is build time: commonware's `std` feature pulls in `aws-lc-sys`. Its source selects the IFMA backend only with `std`, so the feature cannot be disabled.

## Finding invalid signatures

Reasoning: bisection repeats a batch at about 12 levels when most of 3,000 signatures are invalid, and a sender chooses that case. `find_invalid` instead runs one batch, then batches of 64, then single checks, and skips the batch of 64 after a chunk with an invalid signature.

Measured on 3,000 signatures: 9.4 ms with none invalid, 31 ms with one, and 135 ms with all, against 125 ms for single checks alone. Bisection was not measured.
