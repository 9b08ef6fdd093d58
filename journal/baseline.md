# The baseline

Commit **`63d9f12`** is the first on which the main job was run end to end at both sizes. All later
speed work is measured against it.

It already has streamed proposals. The plan was to add them later, but without a stream an entry node
cannot tell which proposer is alive, and would need acknowledgements that a stream makes obsolete. So
there is no figure for streaming by itself. It pulls every batch, stores item names in an arena, and
has a constant validator set.

All runs use `--wan`, 5 s rounds, 10,000 accounts and 20,000 items unless stated. None had a violation.

| Run | Machine | p50 | p99 | CPU | Memory | Received for each block |
| --- | --- | --- | --- | --- | --- | --- |
| 16 processes, 3,000 tx/s, 300 s | 8 cores | 3,499 ms | 5,958 ms | 0.076 cores | 87 MiB | 1.17 MB, of blocks of 1.14 MB |
| 600 processes, 300 tx/s, 300 s, run 1 | 32 cores | 4,450 ms | 12,651 ms | 0.025 | 33 MiB | 143 kB, of 116 kB |
| Run 2 | | 3,992 ms | 6,477 ms | 0.023 | 33 MiB | 138 kB |
| Run 3 | | 4,068 ms | 6,597 ms | 0.024 | 33 MiB | 138 kB |
| 100 processes, reference state, 3,000 tx/s, 120 s, median of 3 | 32 cores | 3,836 ms | 6,308 ms | 0.104 | 381 MiB | 1.16 MB |

CPU, memory and bytes are means over the nodes. The 600 processes form four groups of 400 with
threshold 201, from a ceremony with 128 dealers that took 5 s. In their first run the virtual CPUs
waited 898 s for the host, against 27 s and 391 s in the others, which probably explains its tail.

```sh
dervanta devnet --wan --nodes 16
dervanta devnet --wan --nodes 600 --group-count 4 --genesis-dealers 128
dervanta bench --devnet devnet/devnet.json --rate 3000 --duration 300s
```

## Kills

On the 16 processes, under 3,000 tx/s: with 4 killed the chain made 8 blocks in 40 s. With 6 killed it
made none in 30 s. The first block came 22 s after the 6 were restarted, and all 390,000 transactions
got a receipt. [restart-fence.md](restart-fence.md) explains the 22 s and how it was shortened.

## A first attempt that failed

The two networks first ran together on a machine that was busy with builds, and got about 5 cores in
all. The 16 nodes kept finalizing, but only a few hundred transactions in each block. A view that began
after the round's end gave its proposer 1 s, which went into verifying retries. A late view now gets
half a round, and a proposer drops repeats before it verifies them.
