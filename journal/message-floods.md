# Message floods

## Problem

Among 10,000 validators with 5 s rounds, 30% of liars with `share-flood` halted `9a6365ba`: one block, and then none in 70 s. Each of 16 collectors read 1 to 2 GB of invented shares in a minute, and banned nobody for it. Their hosts retransmitted about ten times as much as the others, and held 440 correct validators, against a quorum margin of 333. That cause is inferred, since no collector's count survived. The same plan among 960 did not halt.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| A share from outside the group | Drop it, or ban | Ban, if the subject is open and the sender has a validator ID. A lagging node sees a correct member as a seed or a guest, so those are exempt. That covers 96% of the senders. |
| The receiver's burst | The bytes of all buffers, over 10 MiB; an allowance that grows with the connection's age; a time | A time: the message's lifetime or else a whole queue, plus 120 s, at twice the sender's rate. The other two would hardly ever ban. |
| Whom to throttle | The largest sender; one queue of debt; equal parts of one budget | Equal parts, beyond a small allowance for each peer. A flooder sent 13 kB/s, and a correct lane parent sends 33. One queue would make a correct peer's small excess wait for all flooders. |
| How to throttle | Only stop reading; only disconnect | Stop reading for up to 2 s, and then disconnect. A long pause ends in a timeout, and each of 3,000 new connections would fill a socket buffer again. |
| Expiry | By height, or by time | By time, since the transport knows no heights. |
| A banned peer's dial | Refuse by key, after 2 Diffie-Hellman operations; by address | By address, above 32 refusals a second, unless a validator without a ban has connected from it. Any limit on that address would exclude the 28 correct validators of a testnet host. |
| Liars for each kind | Construct each message, or repeat real ones | Repeat them, so that a new kind needs no new liar. |

The observer's stall had a related cause. With `D` = 1 ms it sent 1,400 statuses a second to a validator that reads 1,000 frames from a guest, and its lag grew. With a floor of 5 ms it sends at most 240 frames, and has no lag.

## Measurements

These are from one machine of 8 cores that was busy with builds, and the new code has the test profile.

Four validators with 1 s rounds, of which one lies. These are the bytes that a correct node receives in a second:

| Liar | Before | From 10 s on | End of the flood |
| --- | --- | --- | --- |
| `kind-flood` | 8,700 to 9,200 | 6,300 to 6,700 | A ban in one run, and suspensions in another |
| `limit-flood` | 8,700 to 9,700 | 5,900 to 6,700 | Suspensions |
| `redial-flood` | 8,600 to 9,700 | 6,400 to 7,000, without handshakes | A ban |

Ten validators on two emulated hosts with 1 s rounds, of which three run `share-flood,withhold`. These are the blocks from 15 to 25 s of the flood, for each run. The programs of `9a6365ba` ran in the namespaces of the new emulator.

| Downlink, load | `9a6365ba` | Now |
| --- | --- | --- |
| 1 Mbit/s, 2 tx/s | 6, 6 | 10 |
| 1 Mbit/s, 4 tx/s | 3 | 5 |
| **0.8 Mbit/s, 4 tx/s (in CI)** | **1, 2, 2**, with 18 to 19% of the packets dropped | **9, 6, 8**, with at most 0.3% |
| 1 Mbit/s, 10 tx/s | 0, 0 | 1, 4 |

In the last row the load alone overflows the link, and the chain stays slow after the liars are cut off. Three liars make only about a dozen TCP flows, so a correct flow keeps its fair part. A complete halt at this size therefore needs a link that is nearly full already, and CI checks the dropped packets too.

### 960 validators

The question was whether limited links reproduce the halt at this size, and whether the defences ever hit a correct node. The hosts were those of the [shards' runs](verification-shards.md#measurements), with 5 s rounds and four groups. The new build was `2d5b29b6` before a rebase, with eight shards and without the fixes of the review below. Each cell is one run of `plans/share-flood.toml` at 1,000 tx/s.

| A host's link | Build | p99 with `withhold`, s | With the flood too | A host's segments a second in the flood | Retransmitted |
| --- | --- | --- | --- | --- | --- |
| 250 Mbit/s | `9a6365ba` | 6.67 | 7.72 | 54,600 | 564 |
| | New | 6.44 | 6.45 | 20,500 | 14 |
| 80 Mbit/s | `9a6365ba` | 6.62 | 9.97 | 39,600 | 882 |
| | New | 6.68 | 6.66 | 20,500 | 73 |

**The flood now costs nothing measurable, but the release did not halt at this size.** The cause of the halt at 10,000 therefore remains inferred. Without the flood a host has 18,000 to 20,000 segments a second.

`plans/epochs-and-liars.toml` ran once with the new build, at 3,000 tx/s on the reference state and without a limit on links. It had no violation, and its final check finished.

| Phase | p50 / p99, s | Target of the p99 at 10,000 | Purchases before a close that counted | Expired or unknown |
| --- | --- | --- | --- | --- |
| Four epochs, with a snapshot | 3.9 to 4.1 / **6.45 to 6.75** | 6.4 | All | 0 |
| Racing proposals | 5.27 / 9.25 | 10 | 99.95% | 57 of 180,000 |
| Floods | 5.28 / 8.65 | 12 | 99.78% | 120 of 180,000 |

A first attempt stopped at the snapshot, since each host's disk of 8 GiB was full. The plan needs about 22 GiB for 41 nodes.

No correct node was banned or suspended in that plan or in the flood at 80 Mbit/s, among 43,000 such events. Nor was one in a ramp to 12,000 tx/s with 500 ms rounds. That ramp cost 33.7 ms for a height and 13.4 µs for a transaction, within the range of the build without the defences. Its p99 was 2.20 s at 3,000 tx/s and 3.04 s at 6,000, also within that range, and 8.65 s at 9,000, against 4.4 to 5.0. One run cannot tell whether the defences caused that.

## Failures and wrong guesses

- **Rates alone are useless against many liars.** 3,000 of them fill 100 Mbit/s with 40 small messages a second each, which no safe rate forbids. Only the budget of discarded bytes scales.
- **Short pauses did not stop `limit-flood`.** Nodes received 1.2 to 1.8 MB/s, since only about a hundredth of it counted as discarded. Now unanswered requests and the framing count too, and pauses that span 2 s become a suspension.
- **The first fix still halted** at 1 Mbit/s and 10 tx/s. On a full link each flooder is slow, so it took over 20 s to use its allowance. A share beyond a member's 32 blocks now counts 8 KiB, and most liars are cut off within 5 s.
- **With 2 s rounds, the old release did not halt** on links of 1 to 3 Mbit/s.
- **The limit on pending handshakes counted finished ones.** 4,096 refused dials aborted any slower handshake.
- **A review found three ways to hurt correct peers.** Twelve redialling liars kept their host's address closed 95% of the time, and 4,096 simultaneous bad handshakes closed one for 120 s. Suspended liars counted as debtors, so with 3,000 of them a correct peer's first excess share was a suspension. A lagging node counted its true neighbours' artifacts in full, since its grid was outdated. A mock peer reproduced the first: it excluded a valid key for 55 s. All three are fixed, with unit tests.
- **The liars that flood every kind prove less than they seem to.** They are cut off for the kinds that count as discarded. A mock peer that sent only padded pings or invented stripes got 23 to 24 MB/s through, and was never throttled.

## Open

Lane messages, requests for data, and votes and row sums of the current view are never reported as discarded, so only their rates limit them. So are unrequested batches and padded pings, at 32 MiB/s for one validator. A late response cannot be told from an unrequested batch once its height has ended, so counting those would suspend correct holders. The lanes' redesign should report what it drops, and a response should name its request. None of this has run at 10,000 validators.
