# Recording a block's effects once

## Problem

The index executed every block a second time, with the ledger's trace on. It also inferred a sale's seller and royalty from the order of balance changes, and nothing reported mints, burns or escrowed items.

## Options

| Option | Result |
| --- | --- |
| A log of effects beside the results | A lagging index never executes. But no root covers effects, so a peer's copy could be verified only by execution, and the log needs its own retention and repair. |
| Every node records | Validators would pay for what only an index reads. |
| A node with an index records, and keeps four blocks in memory | Chosen. An index that is further behind executes stored blocks through the same function. |

The index needs the ledger after each block in any case, for past balances, so a stored trace alone would not have spared it the execution.

The trace now also has each change of owner and each sale. Tickets are its applied purchases, and prizes its credits and changes of owner that name a draw.

## Measurement

One process applied 45 blocks of 15,000 transfers among 2 million accounts, and waited for the index after each. The figures are the CPU time of one thread for each of the last 40 blocks, in three alternating runs. The build had the dev profile, and the machine was busy, so only the differences within a run mean anything.

| Mode | Execution, ms | Index, ms | Peak memory, MiB |
| --- | --- | --- | --- |
| No index | 57.5, 48.8, 54.0 | | 247, 248, 248 |
| The index executes again | 58.2, 50.8, 58.0 | 250, 220, 254 | 383, 390, 382 |
| Execution records | 56.0, 52.2, 58.5 | 185, 158, 187 | 368, 376, 377 |

Recording changed execution by -2.2 to +1.4 ms, which is within the noise. The index saves 62 to 67 ms, or 27%. Sales and draws were not measured.

## What failed

The first version took a block's description from the node's tip whenever the replay reached it. A tip that was loaded from a snapshot has none, so the index stopped after a restart at a snapshot height. A devnet test met that once, and a test now restarts there.
