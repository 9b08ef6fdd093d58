# Diagnosis of a pause

## Problem

An operator must learn from any node why the chain is paused, and how many shares or votes are missing. A node knows which step its height has reached. It does not know the counts: shares go only to the group's collectors, and votes only to a row's aggregators and from there to the vote collectors. At 10,000 validators, at most 64 nodes know anything.

## Options

The comparison is reasoning; only the last option was built.

| Option | Result |
| --- | --- |
| Count connected neighbours and extrapolate | No traffic, but a sample of 198 cannot tell 6,666 from 6,667, says nothing about one group, and counts nodes that run without voting |
| Name the collectors, and let the operator ask their APIs | Their APIs are normally not public |
| Collectors broadcast counts during a stall | Every node relays for nobody's benefit. Reports need signatures, and would pass through the replica and the path of the votes. |
| Collectors answer with the signatures as proof | A lower bound that can be verified. But partial share sets from several collectors can add up to a beacon that none of them has. |
| The asked node queries the collectors for bitmaps | Chosen |

## Decisions

- **Outside the replica.** The messages are a separate variant of the peer message, and the monitor holds only `&Replica`. The compiler thus shows that a diagnosis changes no consensus state.
- **The median answer, and not the union or the maximum.** One liar controls either of those. The median lies between two correct answers while most answers are correct. That can fail when half of the validators are down and the faulty ones are not, so the range and the number of answers are reported too.
- **16 collectors.** With 8 and half of the network down, about 4 would answer. After one retry every sender also covers the second 8.
- **A scrape is not a request.** If every scrape started a query, 10,000 validators scraped every 15 s would open 667 connections a second to each collector, which are the nodes that the chain needs to resume. The interval for scrapes therefore grows with the validator count, from a random phase, which keeps that at about 10 a second. A node that nobody asks or scrapes logs the reason without a count.
- **The previous view's notarization.** With a quorum up and a group below its threshold, views time out, and each new one starts with no proposal and no shares. The state of the moment would alternate between "no proposal" and "0 shares". A collector reports the larger count of the current and the previous view, and the reason stays `notarization` until a proposal is overdue.
- **`paused` or `syncing`** follows the median height of the connected neighbours. The maximum would let one liar hide a pause.
- **The age of genesis shows no pause.** A node that starts with an old block reports a pause after 4 network delays instead of the stall timeout. Applied to genesis, that rule made a new testnet warn that height 0 was two years old while its nodes were still starting.

## Measurements

One run in the `dev` profile: 30 validators with `--wan` and default timing, on a shared 32-core AMD EPYC guest at a load average of 53. An observer was asked after 12 validators had been stopped.

| | Result |
| --- | --- |
| Answer | Prepare and skip votes: 18 seen, 3 missing, and exactly the 12 stopped IDs |
| Request while the chain runs, or with recent counts | 0.6 to 0.9 ms |
| Request that starts a query | 2.1 to 2.4 s, because stopped collectors run into the timeout |
| One query | 16 messages of 4 bytes, and 11 answers of about 21 bytes |
| Queries sent by the 18 running validators | 0 |

At 10,000 validators an answer has up to three bitmaps of 1,250 bytes. That size was not run. Lying collectors and neighbours are covered by unit tests only.

## Found by following the operator pages

- A new node on a chain older than the evidence period reported `fetches blocks` at height 0 for as long as it ran. Only its log named the missing checkpoint. A sync without progress now has advice.
- The exit page said to stop the node once `unlock_height` appears. That can precede `exit_height`. Stopping there paused a network of five in which another validator was down.

## Limit

Whoever can reach the APIs of many nodes can make each query every 5 s during a pause. A collector's answers are bounded, but it still pays for the handshakes.
