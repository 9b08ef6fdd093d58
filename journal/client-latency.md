# The main job through each interface

## Problem

The load generator's new players share a verified genesis and state, so its latency starts at the submission. A real
player first downloads the genesis header, a checkpoint and a quote. Those reads were not part of any latency figure.

## Method

Two runs of `testnet emulate --nodes 10 --round-interval 500ms --silent-crashes --load-count 1 --threads 2` at 50 tx/s
and 0.1% loss, with release nodes of `ba2abd0`. In one, the plan killed 3 nodes. Each sample is a new process or browser
that knows all 10 endpoints, has a funded, unencrypted wallet and no stored checkpoint, and buys one ticket:

```sh
cargo build --workspace --bin dervanta --example measure_purchase && (cd web && npm run build)
dervanta wallet new --devnet run/net/devnet.json --devnet-account 10000   # the load does not use this account
nsenter --net --target "$LOAD_PID" node scripts/measure-clients.mjs cli run/net/devnet.json wallet.json "$DRAW" target/debug
```

`LOAD_PID` is the run's `testnet load` process, and `DRAW` comes from `draw create` in the same namespace. Old
(`ba2abd0`) and new clients (with the change of `167fb00`) alternated for 400 s, after random pauses. Every purchase was applied.

- The 32-core AMD EPYC guest was shared, at a load average of 41 to 111. The emulator counted 3% of the packets as late,
  and the Rust clients were development builds. Both make the figures pessimistic, and the load affects JavaScript most.
- The checkpoint URL was a live node in the client's region, the explorer's files came from loopback, and there was no
  DNS or TLS. That makes them optimistic. All clients were in region 0, with Node.js 20 and Chromium 156.
- The samples are too few for a p99. Item purchases were not timed.

## Results

Median / p90 / maximum in seconds, and the number of samples:

| Interface | Healthy, old | Healthy, new | 30% dead, old | 30% dead, new |
| --- | --- | --- | --- | --- |
| CLI | 2.0 / 2.4 / 2.7 (84) | 1.8 / 2.2 / 2.5 (84) | 7.5 / 17.9 / 22.3 (33) | 2.3 / 2.8 / 3.5 (33) |
| Rust SDK | 1.6 / 2.1 / 2.6 (95) | 1.6 / 2.0 / 2.2 (95) | 6.5 / 11.8 / 16.7 (41) | 1.9 / 2.7 / 3.6 (41) |
| TypeScript SDK in Node.js | 2.6 / 4.0 / 4.4 (60) | 2.5 / 3.7 / 4.6 (60) | 7.6 / 13.0 / 13.1 (16) | 3.0 / 4.8 / 5.1 (16) |
| Explorer, button press to receipt | 1.1 / 1.3 / 1.4 (47) | 1.1 / 1.3 / 2.1 (47) | 1.2 / 1.7 / 1.8 (29) | 1.3 / 1.8 / 2.0 (29) |
| Explorer, navigation to button | 1.0 / 1.3 / 1.5 (47) | 1.0 / 1.3 / 1.6 (47) | 5.9 / 11.2 / 16.6 (29) | 1.2 / 2.0 / 2.2 (29) |

Mean of each stage in milliseconds. The explorer has its quote before the button press, and its verification includes rendering.

| Stage | Rust, healthy, new | Node.js, healthy, new | Explorer, healthy, new | Rust, dead, old | Rust, dead, new | Node.js, dead, old | Node.js, dead, new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Process start and imports | 9 | 387 |  | 8 | 10 | 316 | 430 |
| Connection and genesis | 217 | 287 |  | 2,661 | 336 | 2,709 | 464 |
| Checkpoint | 50 | 94 |  | 46 | 49 | 85 | 100 |
| Quote: state, key path, first pairing | 313 | 802 |  | 2,857 | 407 | 2,538 | 836 |
| Signing | 1 | 79 | 13 | 0 | 1 | 76 | 93 |
| Submission | 91 | 84 | 154 | 101 | 68 | 145 | 66 |
| Wait | 886 | 889 | 925 | 1,023 | 1,109 | 1,087 | 1,079 |
| Verification | 3 | 98 | 27 | 4 | 6 | 134 | 87 |

The CLI's output reveals only two stages. Everything up to signing took 941 ms before and 753 ms after on the
healthy network, and 7,850 and 1,054 ms with dead nodes. The rest took 1.0 s and 1.2 to 1.3 s.

## The worst gap: reads of dead nodes

A send added nodes after 250 ms, but each read chose a random node and waited 5 s for it. The SDKs read twice before a
submission and `draw buy` four times, so 51% and 76% of the purchases would meet a dead node.

| Option | Assessment |
| --- | --- |
| A shorter connection timeout | Not built. Every attempt on a slow link would fail, and it misses a node that dies with a connection open. |
| Read from the last node that answered | Not built. It saves one round trip for each read, but the first read still waits 5 s, and a node that serves old state would keep the client. |
| Add a node whenever a read takes 300 ms | Not built. It would repeat every slow download or verification. |
| Add a node after each 300 ms without response headers, up to five | Chosen. The first attempt continues, so a slow link costs only duplicate requests. |

- A first request over a round trip above 150 ms is hedged although its node is alive. The healthy medians of the SDKs
  changed by less than 0.1 s. The CLI gained 0.2 s, where `draw buy` also lost a redundant read of the state; the two
  changes were not timed separately.
- Two slow nodes can both answer, so ticket lists and header chains are not hedged. Nor is `findAccounts`, which needs an
  unbiased sample of nodes. A key path can be downloaded twice.
- The first draft marked an unresponsive node as avoided. Sends use that mark too, so nearby faulty nodes could have
  attracted all five resends. A separate mark now affects only the first attempt of a read, for 5 s.
- Tests found two mistakes. Rust's `NodeClient`s were clones that shared one time of the last response, so any node's
  error stopped the hedging. TypeScript selected the preferred first node again after `pruned` had excluded it.

## The first pairing in JavaScript

A CPU profile showed 280 ms for the first signature check, and later ones took about 55 ms. The library's subgroup
check of its G2 generator builds a multiplication table: 136 to 168 ms, against 13 to 14 ms for a copy of the point.
`283751e` pairs with a copy. In 34 alternating samples of each on the healthy network, at a load average of 59 to 93, the
quote stage in Node.js fell from a median of 731 to 511 ms. The total's mean fell from 2.86 to 2.56 s, but its median
only from 2.46 to 2.44 s. The tables above precede this change.

## A new Node.js process

Three changes: `connect` requests the state together with the genesis header, and the first signature uses it if it verifies;
Node.js signs natively, where the first JavaScript key cost 39 ms for its table; and a pairing reuses the Miller-loop coefficients of the
generator and of recent keys, and skips repeated subgroup checks. They were timed only together.

The setup differs from the one above: a four-node devnet with 500 ms rounds, behind a proxy with a round trip of 100 ms and one more for
each connection, with unexpired genesis keys. Each sample is a new process that signs and sends one transfer. The variants
alternated 11 times at a load average that rose to 81. Medians and ranges of the time since the process started, in milliseconds:

| Variant | Imported | Signed | Receipt | CPU time |
| --- | --- | --- | --- | --- |
| Before | 250 | 966 (813 to 1,061) | 1,441 (1,156 to 1,770) | 978 |
| After (chosen) | 250 | 662 (563 to 882) | 1,043 (938 to 1,540) | 824 |
| After, with the SDK's modules in one file | 217 | 658 (532 to 781) | 1,193 (889 to 1,504) | 752 |
| After, with the dependencies in that file too | 145 | 591 (515 to 741) | 1,020 (778 to 1,248) | 696 |

The receipt's time depends on the phase of the round, so "Signed" is the column to compare. Bundling the dependencies would save
another 70 ms, but users could then neither audit nor update the cryptography libraries. `getState` does not use the prefetched state, since
that can precede a transaction which the caller knows from elsewhere.

## Remaining gaps

- In Rust, genesis, checkpoint, state and key path are sequential, on up to three connections: 0.6 s of Rust's 1.6 s. The first
  three do not depend on each other's responses, and neither do the CLI's reads of the draw and the account.
- Node.js still needs 250 ms to start and import, and over 100 ms for its first pairing, where Rust needs about 10 ms in all.
- With dead nodes, a Node.js process exited a mean of 6 s (old) and 9 s (new) after its receipt. That matches the 10 s
  connection timeout of its `fetch`, which an abort does not seem to end.
- A faulty node that sends headers and then stalls still costs a read 5 s.
