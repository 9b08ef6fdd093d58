# A stall under chosen victims at 10,000 validators

**Partly fixed.** It did not recur in a [later run](where-the-time-goes-after-the-congestion-fixes.md) on other hosts. The [last sections](#fixes) have the fixes, and what they did among 960 validators with a limited packet rate.

Two runs had 10,000 validators on 250 hosts. A host's tunnel carries about 100,000 TCP segments a second, and 10 to 20% of its CPU time was stolen. In the run with 500 ms rounds, about 100 role holders were paused from second 75 to 105. Height 145 was final at second 81, the median commit vote for height 146 was signed at 86, and that height was final at 136. That is 31 s after the release, and 11 s after 3,000 validators were killed, so **the run does not show that the stall ends unaided**. With 5 s rounds, the return of 3,000 validators caused a gap of 31 s.

## Measured

Messages are for each node and second. A message counts as sent when it is queued. In the phase after the release, no validator was paused and no block became final.

| | Healthy | Victims | After the release |
| --- | --- | --- | --- |
| All messages sent | 96 | 165 | 173 |
| Their size (kB) | 310 | 422 | 360 |
| Lane statuses, requests and subscriptions sent | 14 | 82 | 89 |
| Batches received, pushed / pulled | 37.6 / 1.3 | 8.6 / 12.7 | 7.6 / 13.9 |
| Size of a lane status (bytes) | 100 | 320 | 500 |
| Votes sent / received | 11.0 / 10.9 | 17.8 / 7.0 | 29.9 / 10.2 |
| Row sums sent / received | 3.5 / 3.5 | 11.9 / 3.3 | 15.8 / 10.0 |
| Aggregator offers received | 0 | 1.8 | 2.1 |
| Diagnosis queries sent | 0 | Under 0.2 | 2.6 |
| Connections at the phase's end, median / most | 286 / 2,065 | 208 / 3,401 | 255 / 6,677 |
| A host's segments / retransmissions in a second | 46,154 / 162 | 77,677 / 4,791 | 88,377 / 8,085 |
| A host's dialled and accepted connections in a second | 44 | 687 | 1,143 |

- **The lanes' control messages are the largest increase**, with 75 more, against 31 more votes and sums. The bytes barely grow. The burst of 12,000 tx/s with 5 s rounds had 62 of them and 41% pulled batches, without any victim.
- **The losses are selective.** After the release, 93% of the lane messages arrived, and 34% of the votes.
- **The collectors' hosts were not the worst.** The 25 hosts that received 63% of the row sums had 7% more segments and 4% more retransmissions than the others. Single nodes, presumably collectors, had up to 6,677 connections, and the busiest used 0.36 cores.
- **Unanswered dials stay among nearby hosts.** With 5 s rounds, on 17 of 21 sampled hosts, over 80% of the SYNs to the most frequent targets were for hosts within 25 indices. The other run has no such samples.

## Shown by tests

| Test at that time, after `known_issue_` | Result |
| --- | --- |
| `late_pushes_multiply_the_control_messages` | With pushes 300 ms late and no loss, 128 nodes send 48,641 control messages in 10 s instead of 9,531. A pulled batch costs a request and four statuses (`PULL_STATUS_COUNT`), and two pulls change the parent. The run had 4.1 statuses for each response. |
| `votes_to_disconnected_aggregators_have_no_backoff` | A voter sends 139 votes to disconnected peers in the first 15 s of a stall, and 199 in the fourth. Each open vote goes to 12 aggregators and all volunteers every 1.5 s. |
| `aggregator_dials_every_volunteer_collector` | One primary aggregator sends to all 108 volunteers of 30 s. There are 600 primaries, besides backups and volunteers. |

The tests count the messages of the protocol logic. None has a transport or a shared tunnel, so none reproduces the stall. Their bounds are proposals.

## Inferred

1. **Most row links were down.** A row has about 12 aggregator offers a second in a stall, and they go only to connected peers. Nodes received 2.1, which suggests 18 of 99 links. The median node lost 78 connections, and a host's offers correlate with its median connection count (0.89 with victims, 0.76 afterwards). Votes travel only on row links, and a failed dial drops its queue, which would explain their loss. No record names the links that closed.
2. **Most dials were redials of those links.** A node had 14 to 29 dials a second. Eighty links with a handshake timeout of 5 s give 16, since a dial that times out is repeated at once if a message waits. By the code, volunteer collectors explain at most about 1.5, and by the counters the diagnosis about 1.3.
3. **The loop sustains itself.** Late pushes add control messages, and the tunnels drop packets. One ping without an answer for 6 s closes a link. Redials and retries add packets, and votes miss their aggregators. Without a final block the lanes' tips stay in every message, about 40 by the size of a status.

It is unknown why row links failed more than others, and what first delayed the pushes. A row lies within one region, so a limit of the test network between nearby hosts is possible. The counters cover whole phases, and cannot order cause and effect. Validators with a network interface each might not enter this loop.

## Wrong guesses

- *Standby terms are pulled instead of pushed.* With eight silent producers in the lanes' test network, 99% of the copies were pushed, and the control messages did not grow (9,227 against 9,489). My first test divided them by the number of batches, and failed only because there were fewer batches. I discarded it. With late pushes too, standby terms added 20 to 40% in the first 10 s.
- *Sums saturate the collectors' hosts.* See above: all hosts were near the limit.
- *Every failed persistent link is redialled every 2 s.* Its backoff reaches 14 s with 198 neighbours. The 2 s apply while a message waits, which retried votes cause.
- *The diagnosis causes the stall.* Its first batch does ask 128 signers, but it sent almost nothing until the links were already lost.

A delay of 500 ms on every lane message, instead of on pushes only, multiplied the control messages by 2.9 at first and by 1.9 after 10 s.

## Question for a cluster

960 validators do not stall on hosts whose links have room. Do they, if each host's packet rate is limited to about twice its healthy rate, as it was at 10,000? Which timeout then closes the links, and which of the fixes ends the stall? One machine cannot answer that, since it lacks the CPU time for 960 validators.

## A reproduction at 960

24 hosts with 8 cores ran 40 validators each, in four regions with round trips of 20 to 280 ms and 0.1% loss. Rounds were 500 ms, and the load 3,000 tx/s on 300,000 accounts. A token bucket filter with a queue of 1 s limited each host to about 22,000 outgoing packets a second, against 17,000 in health. After 30 s of chosen victims and 25 s without them, it allowed 7,000 for 15 s, and 50 s of recovery followed.

A limit of 32,000 caused no stall. With 22,000, the old code had the message counts of the large run: the lanes' statuses, requests and subscriptions rose from 11 to 226 a second, while consensus sent no more than in health. **So the lanes were the amplifier, and the redials were not.** Most links closed by the acknowledgement timeout of about 2 s, and not by a ping as I had inferred. That timeout is shortest between nearby nodes, which would explain why row links failed first. Once a round trip took over 2.5 s, the dials failed too.

## Fixes

| Fix | Test |
| --- | --- |
| [The lanes bound their control messages](lane-control-messages.md), and probe before a standby term. | `late_pushes_do_not_multiply_the_control_messages` |
| Each round trip of a dial has its own timeout. | None of its own |
| A link that was lost to a running peer gets timeouts that are four times as long. | `node_with_many_links_extends_the_timeout_of_one_that_was_lost_to_a_running_peer` |
| A long wait [backs off](../docs/spec/protocol.md#backoff) its retries and volunteers. | The three in `stall_traffic.rs` |
| Scrapes start fewer diagnosis queries in a large set. | `scrapes_of_all_validators_cause_a_bounded_rate_of_dials` |

Three builds ran in turn on the same hosts, three times each. The figures cover the 120 s from the start of the attack.

| | `5999ccf9` | `9ee587fc` without the second to fourth fix | `9ee587fc` |
| --- | --- | --- | --- |
| Final blocks | 35, 21, 43 | 41, 64, 42 | 61, 54, 67 |
| Transactions with a receipt, % | 73, 28, 92 | 90, 97, 96 | 93, 96, 97 |
| Longest time without a block, s | 44, 44, 23 | 24, 18, 19 | 14, 14, 19 |
| Messages of a node each second after the release | 417, 440, 401 | 237, 240, 269 | 227, 228, 246 |
| Dials that timed out around the lowest limit, thousands | 66, 65, 50 | 67, 51, 54 | 9, 2, 10 |
| p50 of the last 25 s, s | 7.3, no median, 3.7 | 5.1, 1.7, 4.0 | 2.3, 2.5, 1.8 |
| p99 before the attack, s | 2.0, 1.7, 2.0 | 1.9, 2.0, 2.2 | 2.2, 1.8, 1.9 |

The second run of the old code never recovered. No run had a violation, but the six of the new builds lack the final check: it exceeded the 8 s that I had allowed, probably because a client now runs 128 reads at once instead of 512. The ranges of the last two columns overlap, except for the dials. In one earlier run on other hosts, the transport's and consensus's fixes without those of the lanes gained nothing.

One run with 5 s rounds and 26,000 packets had a burst of 12,000 tx/s, 30% killed and their return. With the lanes' first fix and the four others, the longest gap was 9.6 s, and the p99 was 6.5 s again 40 s after the return. I lost the load records of the old code's run, so nothing is compared.

**Cost.** In a set of over about 290, a long stall can end up to `8D` later. A dead peer whose link was replaced in the last 2 minutes takes four times as long to detect.

## What was rejected, and what remains

- **One timeout factor for all links of a node,** raised once a third of them are down. That cannot tell congestion from being cut off, in which a node must soon refuse purchases.
- **Two aggregators of each row for each volunteer collector.** With 30% faulty, 9% of the rows would lack a correct one, and a quorum can spare 5%.
- **Not renewing a suspicion while volunteers run.** With an overdue step every few seconds, it would start again at once.
- **Open:** the attack still holds the hosts at their limit, with a p50 of about 20 s. Blocks hold 1.7 times the bytes for each receipt, and [70% of the bytes are pulled](lane-control-messages.md#open). A standby producer dials its gateways only once it has revealed its ticket, and sends to those that are connected, so its first batches probably miss the roots. Their pulls then also replace parents in the scheduled lane's tree. That is from reading.
