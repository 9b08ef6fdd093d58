# Measurements on an idle machine

## Problem

The figures of the clients and components came from some 20 commits, on a machine at load averages of up to 111. Equal runs there differed by 30%, so a reader could not tell a change in the code from a change in load. We measured them again on one commit and an idle machine, and compared the main job with an earlier commit.

## The main job

`11babd3` and `db11a8c` ran alternately in release builds, on an otherwise idle guest with 32 AMD EPYC cores. Its CPU flags were not recorded. Each commit used its own emulator and load generator.

```sh
dervanta testnet emulate --plan plan.toml --output-directory run --nodes 48 --accounts 2000000 --items 5000000 \
    --genesis-dealers 4 --round-interval 5s --start-delay 38s --drain-timeout 15s
```

The plan has 3,000 tx/s, a warm-up of 5 s and a measured phase of 30 s, which is only 6 blocks. With 500 ms rounds, the start delay was 22 s and the phase 20 s. Every transaction had a receipt, 98.8% to 99.0% were applied, and there was no violation. CPU and memory are of all 48 nodes, so the peak includes the archives.

| Rounds | Commit | p50 (s) | p99 (s) | Mean CPU (cores) | Median / peak memory (MiB) | Late packets |
| --- | --- | --- | --- | --- | --- | --- |
| 5 s | `11babd3` | 3.72 | 6.25 | 0.241 | 246 / 485 | 1.43% |
| | | 3.70 | 6.23 | 0.230 | 246 / 483 | 1.37% |
| | | 3.76 | 6.30 | 0.242 | 249 / 464 | 2.41% |
| | `db11a8c` | 3.63 | 6.15 | 0.200 | 226 / 406 | 3.03% |
| | | 3.63 | 6.14 | 0.200 | 226 / 410 | 3.20% |
| | | 3.64 | 6.15 | 0.203 | 226 / 408 | 2.28% |
| 500 ms | `11babd3` | 1.33 | 1.83 | 0.278 | 215 / 480 | 0.09% |
| | | 1.40 | 1.91 | 0.266 | 216 / 485 | 0.14% |
| | | 1.35 | 1.85 | 0.298 | 216 / 469 | 0.28% |
| | `db11a8c` | 1.27 | 1.74 | 0.270 | 194 / 341 | 0.38% |
| | | 1.25 | 1.71 | 0.278 | 194 / 340 | 0.56% |
| | | 1.24 | 1.71 | 0.277 | 194 / 341 | 0.43% |

The median p99 fell by 0.10 s and 0.14 s, and memory by about 20 MiB. CPU fell by 17% with 5 s rounds, and did not change with 500 ms rounds.

We guessed that 48 nodes would keep late packets under the emulator's threshold of 1%. With 5 s rounds no run did, so those latencies are pessimistic. They were not repeated with fewer nodes.

## Clients and components

[benchmarks.md](../docs/benchmarks.md#interfaces) has the figures of `c218a9f`, from another such guest. The two networks of the purchases and the example game ran at the same time, at a load average of 9. Their late packets were not counted. Everything else ran alone.

- `measure-clients.mjs` had stopped working for the explorer, which now asks for a confirmation. No test runs the script. It now times from "Confirm". Before that press, the page took a median of 0.8 s and the confirmation 0.3 s, or 1.0 s and 0.5 s with 30% dead.
- With dead nodes, Node.js gave 9 samples in the time in which Rust gave 44. That fits the [late exit of its process](client-latency.md#remaining-gaps).
- The guest had no AVX-512 IFMA. A batch of 3,000 Ed25519 signatures took 61 ms, against 9.4 ms with it. At 3,000 tx/s that difference is at least 0.05 core for each node.
- A 256 KiB message took 901 µs, against 435 µs at `e1f6387`. The processor differs, but the loaded machine with IFMA gave 1,053 µs at `db11a8c`, so the code may be the cause. This was not investigated.
- `bench-draw` took 58 s for a million purchases, and `draw export` 0.32 s. The explorer's longest task took 61 to 92 ms, or 301 ms throttled.

| Further rows of `measure_costs` | ms |
| --- | --- |
| Decode 128 dealings | 1,002 |
| Check 128 shares singly | 617 |
| Build a batch of 128 / check one member with it | 982 / 11 |
| Combine 128 dealings / sum their polynomials | 16 / 40 |
| Recover a secret share | 5.9 |
| Derive all 400 share keys | 406 |

## The earlier figures

The "large machine" is a shared guest with 32 AMD EPYC cores. [client-latency](client-latency.md) has the earlier times of a purchase.

### Draws

A draw of 1,000,000 tickets in as many purchases, from `dervanta bench-draw` on a one-node devnet. The large machine was shared, at load averages of 30 to 75. These figures are of version 1, whose ticket lists had no Merkle tree.

| Verifier | Commit | From a node | From an exported proof of 8.9 MB |
| --- | --- | --- | --- |
| `dervanta draw verify`, median | `c5bade1` | 0.47 s | 0.29 s; `draw export` takes 0.50 s |
| TypeScript SDK in Node.js 20, three runs | `4425d81` | 2.8 to 3.0 s | 1.9 to 2.1 s |
| TypeScript SDK in Chromium 156, three runs | `4425d81` | 2.1 to 2.4 s | 0.9 to 1.2 s |
| The explorer's draw page in Chromium, nine runs | `573a8f0` | 2.9 to 3.6 s; the longest task takes 0.18 s | |
| The same with the CPU throttled to a quarter | `573a8f0` | 20 to 23 s | |

The SDK and explorer rows used a node of the development profile, and were measured shortly before the commits named. With the same tickets in 100 purchases, `draw verify` takes 17 ms.

### Marketplace queries

4 nodes with the reference state under `dervanta bench --rate 3000 --duration 600s`, at `17bfe79` on a shared large machine at load averages of 31 to 84.

| Request to an indexed node | p50 | p99 |
| --- | --- | --- |
| 50 listings | 0.49 ms | 6.5 ms |
| A transaction by ID | 1.2 ms | 11 ms |
| 200 history entries | 2.7 ms | 11 ms |
| A sender's history, which has the worst p99 | 1.3 ms | 107 ms |

The slowest request took 793 ms. The index costs 0.1 cores, 214 MiB of memory, and 190 MiB of disk for 1.8 million transactions. It starts in 1.0 s, and is rebuilt from 124 blocks in 19 s.

### Event streams

`cargo run --release -p dervanta-load --example measure_events -- API_URL 1000 40`, against one of 4 nodes with 500 ms rounds, at `a1e6d71` on a shared large machine at load averages of 65 to 77. No subscriber saw a gap or a duplicate.

| Subscribers | Node's CPU for each height | Mean commit stage | First to last subscriber, median and maximum |
| --- | --- | --- | --- |
| 0 | 25 to 29 ms | 32 ms | |
| 1,000 | 61 ms | 34 ms | 41 ms, 81 ms |
| 2,000 | 93 ms | 41 ms | 114 ms, 387 ms |

### Cryptography

`cargo run --release -p dervanta-crypto --example measure_costs`, `969af8d`. Medians of 5 runs on one thread with AVX-512 IFMA and `curve25519-dalek`'s default backend. Groups have 400 members and threshold 201. Share checks use the slowest member index.

| Operation | ms |
| --- | --- |
| Ed25519: 3,000 single checks | 125 |
| Ed25519: `find_invalid` among 3,000, with 0 / 1 / 3,000 invalid | 9.4 / 31 / 135 |
| BLS: sign / verify | 0.12 / 0.83 |
| BLS: decode a `KeySet` of 10,000 | 273 |
| BLS: verify an aggregate of 6,667 of 10,000 | 4.9 |
| Threshold: recover from 201 shares | 7.0 |
| Threshold: derive a share key | 4.0 |
| DKG: create a dealing | 64 |
| DKG: public check of a dealing | 0.62 |
| DKG: judge a complaint | 13 |
| DKG: decode 128 dealings | 934 |
| DKG: check 128 shares singly | 710 |
| DKG: build a batch of 128 / check one member with it | 865 / 9.1 |
| DKG: combine 128 dealings / sum their polynomials | 12 / 32 |
| DKG: recover a secret share | 5.5 |

### Key setup without a network

`cargo run --release -p dervanta-membership --example measure_key_setup`, `adbf113`, on one thread. The transactions' Ed25519 signatures and IDs are not included.

| Work of a node that is not a member, median of 9 | Time |
| --- | --- |
| A whole DKG of 400: 128 public checks, 400 reports, the sum, and the state hashes | 90 ms |
| A block of 400 reports with 128 false complaints each | 148 ms |

`cargo run -p dervanta-membership --example measure_participant`, `dd0ec22`, gives elapsed times of one run in the development profile. In a group of 400 with 128 dealers, a member spends 1.6 s on one DKG, in steps of at most 70 ms. The executor of any node spends 0.11 s on the membership state over those 45 blocks.

### Ledger

```sh
cargo run --release -p dervanta-ledger --example measure -- [BLOCK_LENGTH] [STATE_COUNT] [BLOCK_COUNT]
```

One thread executes blocks over 2 million accounts and 5 million items: 60% ticket purchases, 30% item operations and 10% transfers, on uniformly chosen records. `STATE_COUNT` consecutive states are alive; a node normally holds two. Times include the clone and the release of the oldest state, and exclude signature checks and disk I/O. The figures, of `f2524b5`, are from one run on an AMD EPYC with AVX-512 and SHA extensions, at a load average of 105 on 32 cores. Equal runs there differ by up to 30%.

| Arguments | CPU time of a block, median / maximum | Resident memory |
|---|---|---|
| `15000 1 200` | 61 / 87 ms | 165 MiB |
| `15000 2 200` | 70 / 96 ms | 196 MiB |
| `15000 3 200` | 107 / 134 ms | 219 MiB |
| `150000 2 30` | 566 / 738 ms | 371 MiB |

Genesis takes 146 MiB, and a clone 13 to 23 µs. The snapshot has 178 MB, and takes 0.6 s to write and 2.6 s to load. An encoded account proof has 886 bytes and an item proof 892. A transaction averages 85 bytes.

### The most expensive blocks

`measure -- limits` executes a block at each of the [ledger's bounds](../docs/spec/ledger.md#limits), on the state above with 20 MiB blocks. These are elapsed times of one run under the same conditions.

| Case | Time | Results |
| --- | --- | --- |
| Settlement of 492,000 prizes that go to random accounts | 0.65 s | 7.5 MB |
| Settlement of 10,000,000 purchases | 0.32 s | 38 MB |
| 4.1 million IDs with one expiry | 1.3 s; 0.38 s for the block before | 147 MB |
| 1,021 cancellations of 256 item prizes | 0.66 s | 1.3 MB |

### Storage

`cargo run --release -p dervanta-storage --example measure_storage`, `eb0add6`. Range of the mean over three runs, with ext4 on a virtual disk. Reads come from the page cache.

| Operation | Store | Plain file with fdatasync |
|---|---|---|
| Safety log: append 200 bytes, sync | 0.25–0.34 ms | 0.33–0.43 ms |
| Height log: append 1 MiB, sync | 1.4–2.7 ms | 1.2–1.4 ms |
| Height log: read 1 MiB | 0.10–0.17 ms | |
| Snapshot: write 250 MiB, finish | 0.67–1.05 s | |
| Snapshot: read and verify 250 MiB | 0.20–0.25 s | |

### Transport

`cargo run --release -p dervanta-network --example measure_transport`, `e1f6387`. Medians of three runs with 2,016 loopback connections. CPU time is the sum of both ends, including the kernel.

| Measurement | Result |
| --- | --- |
| Idle connection, without kernel memory | 3.1 KiB at each end |
| Dial and first message | 726 µs |
| 100-byte message, one for each write | 10.5 µs |
| 100-byte message, 100 for each write | 0.7 µs |
| 256 KiB message | 435 µs |
| Emulated 4 MiB message, 10 ms one way | 349 ms of wall time |
| Emulated `Control` message during that transfer | 11.1 ms of wall time |

On a link with a round trip of 200 ms and cubic, a `Control` message waits behind an endless `Bulk` transfer for 21 to 39 ms in the median with 0.1% loss, and for 91 to 107 ms with 1%. The p99 is 0.2 s and 0.3 to 0.4 s (three links each, 40 s).

### Creating a network

Single runs of `dervanta devnet` in the release profile, `d69e046`, at load averages of 46 to 76.

| Flags | Measured step | Wall time | CPU time |
| --- | --- | --- | --- |
| `--nodes 600 --group-count 4` | Ceremony: 4 groups of 400, 128 dealers | 13 s | 73 s |
| `--nodes 1000` | Ceremony: 20 groups of 400, 128 dealers | 49 s | 336 s |
| `--accounts 2000000 --items 5000000` | Creation of a 172 MiB genesis | 9 s | |

Single runs of `dervanta testnet` with `--nodes-per-host 40 --genesis-dealers 4`, the reference state and 250 hosts, which gives 200 groups of 400. They used the release profile and 6 threads, `4e3d472`, at load averages of 23 to 85.

| Step | Result |
| --- | --- |
| `prepare` | The directory has 13 MiB, or 190 MiB with the ledger |
| `start`, until 40 nodes serve their API | 14 s; each node has used 1.7 s of CPU and 207 MiB |
| The same with a rebuild of the ledger | 26 s |

A host's record grows by about 8 kB for each phase of 40 nodes, 145 bytes for each height and 70 bytes for each sample.
