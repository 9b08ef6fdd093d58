# Seven steps to a short round, measured alone

## Problem

A propagation model predicted a p99 of 1.46 s from seven steps. Six were built together, so nobody knew what each had gained. The missing one, step 6, changes a safety rule.

## Ablation

A temporary commit disabled one step at a time through an environment variable. A gain is the p99 from submission to receipt without the step, minus that with all steps, in seconds. The model added the steps in order instead, so the two need not agree. Rounds are 500 ms everywhere.

| Step | Modelled | 500 processes on 25 machines | Emulated, median of 3 | Simulated, 1,000 validators |
| --- | --- | --- | --- | --- |
| p99 with all steps | 1.46 | 1.78 | 1.62 | 1.39 |
| 1. Roles for an epoch, dialled ahead | 0.4 for the dials | 0.04 | Not run | No dials |
| 2. Rows sorted by region | 0.44 | 0.30 | 0.23 | 0.40 |
| 3. Regional trees | 0.14 | 0.06 | 0.09 | 0.07 |
| 4. Ranks 1 to 4 propose later | 0 | -0.02 | Not run | Not run |
| 5. Earlier and wider retries, with 30% censoring | 2.03 | None visible | 0.89 | 0.68 |
| 6. Prepare in parallel with the notarization | 0.22 | 0.13 | 0.14 | 0.17 |
| 7. Execution during the votes | 0.01 | 0.48 | -0.01 | No CPU time |

- The machines ran `65aa26d` at 3,000 tx/s, for one run of 25 s each. Two further healthy runs gave 1.83 s, so gains below 0.06 s are noise.
- The emulation ran `034234f` without its change to the status messages, with 64 nodes and 1,000 tx/s on an idle machine of 32 cores, for 12 s each. The three p99s were 1.62, 1.69 and 1.59 with all steps; 1.94, 1.74 and 1.85 without step 2; 1.71, 1.71 and 1.67 without step 3; and 1.61, 1.61 and 1.64 without step 7. Step 5 used 16 nodes and 300 tx/s for 40 s: 3.34, 3.60 and 3.31 against 4.46, 3.98 and 4.23.
- The simulator ran the same code for 24 heights, or 40 with censors, on one seed.

**Step 1** probably gains little at 500 processes because a node meets the same collectors again while their connections are still open. It has not been measured at a size where dials are frequent. **Step 3** omits the model's routing to the nearest producer. **Step 4** saves CPU and not time: 0.173 against 0.179 core.

**Step 5** retried after 1 s in these runs, and the model assumes 700 ms. Without it, a retry came after 1.2 s on half as many paths. On the machines both censored runs were slow, at 5.7 to 7.2 s with the step and 5.9 s without.

**Step 7** was the wrong guess. The model assumes 60 ms of execution, and the emulation's small state needs less. With 20 processes on 8 cores that all execute at once, it is the largest gain. State and beacon shares still travel in separate messages, since one message would make the beacon wait for the block log.

## Step 6

In view 0 a validator prepares rank 0's complete proposal without waiting for its notarization.

- **The certificate carries the notarization.** Holding a bare certificate until the notarization arrives would need a second repair path for ended views. One message and one log record cannot be separated by a crash or a faulty relay.
- **Early votes stop at the turn of rank 1.** A correct but late rank 0 would otherwise split the view.
- **It is off after a block of version 1,** whose logs hold bare certificates.

The model check got views without a notarization, and three broken variants. I expected a second prepare vote to give a fork, and the search found none in 5.3 million states: it had assumed that two prepare certificates cannot exist, and never delivered both. That assumption is now a checked property. A commit without a notarization finalizes an unnotarized block, and an unlogged notarization deadlocks. The simulator detects the same three mutations in the real code.

`2a86ae5` with and without the step, alternately, emulated with 24 nodes and 1,000 tx/s. Cells are the p99 in seconds.

| Phase | Without | With |
| --- | --- | --- |
| Healthy, six runs | 1.74 to 1.80 | 1.63 to 1.65 |
| 30% killed | 2.82, 2.79, 2.62 | 2.56, 2.86, 2.69 |
| 30% `late-body,late-shares,censor,withhold,drop-relay` | 5.93, 6.66, 5.29 | 6.31, 5.72, 6.45 |

The step stays. A faulty rank 0 can now split its view alone, but with accomplices it [already could](split-views.md), and at a higher cost.

## CPU for each height

| Change | Gain |
| --- | --- |
| A collector derives share keys only after it has seen an invalid share | 1.9 s at each of 8 collectors for each newly selected group |
| It derives them by forward differences | 0.53 s instead of 1.9 s for 400 |
| A certificate's key starts from sums of whole rows | With 67 full rows of 10,000 validators, 1.5 ms instead of 3.4 ms; a plain check takes 1.3 ms. There is no gain when absent voters are spread evenly. |
| Copies of an artifact, and batches that no proposal lacks, do not wake the consensus thread | About 50 of 105 inputs for each height, estimated from the messages of 500 processes. Their CPU time was not measured. |

The times are single runs of `measure_costs` on a loaded machine. At 500 processes the consensus thread took about 0.04 core before the last change, over half of it in about seven pairings for each height. Batching the beacon with the state certificate, and the notarization with the prepare certificate, would save an estimated 0.005 core. It was not built, because each check would wait for the other.
