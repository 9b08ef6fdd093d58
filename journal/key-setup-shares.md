# Getting true complaints into a block

## Problem

A group can sign without its faulty members only if every true complaint executes before the activation. In version 1 all key-setup entries shared one byte budget, in block order, and a proposer's queue sorted them by size and ID, both of which senders choose.

| Attack by 30% of 10,000, on version 1 | Result |
| --- | --- |
| Bad shares, with padded reports and no-op late complaints that sort first | A selected group with 195 valid correct shares |
| Reports with 128 complaints against a non-dealer | 58% of DKGs discarded, at no cost |
| Bad shares for accomplices, which complain after the activation | 47 bonds make all 207 groups unfit |
| Heartbeats and invalid evidence fill the block | A selected group with 124 valid correct shares |
| 16 invalid pieces of evidence or 64 invalid bond requests in each block | Nobody is slashed, or joins |

With lanes, some producer is faulty in 94% of blocks, so a fair queue at the proposer no longer helps. The rules have to hold in execution.

## Decisions

**No limit where none is needed.** A byte limit in execution saves no bandwidth, since the bytes are in the block already. Heartbeats and reports take constant time or happen once for each member, so all of them execute. Only dealings, verdicts and signature checks have quotas.

**Every verdict costs the attacker.** A useful complaint takes a bond, excludes a dealing or discards a group.

**Producers judge late complaints, but not complaints in a DKG.** A verdict takes 13 ms. A complaint in a DKG has under 200 bytes, so judging it at the producer would sell CPU time for nothing, while including it costs the sender's bond. A late complaint has 32 KB, and one bond could occupy all eight lanes with false ones, so those are refused.

**A late complaint over the quota postpones the activation.** A queue in the state would be stronger, but holds the dealings: up to 96 MB for 3,000 senders. Forcing a postponement costs 8 bonds for 30 heights.

**A true late complaint discards the pending group.** Subtracting the dealing would save the DKG, but changes the group's key and every member's share after they are cached, and 48 bad dealers would force 48 such rounds. The price of discarding is that at most one bond buys one DKG.

**Invalid evidence bars its sender.** Slashing was the first idea. But a flood by 30% would then make every group unfit within 188 blocks, and a bug in a node's evidence would cost its bond. With the bar, 3,000 senders waste one check each, once.

**Accounts get checks for each lane.** A random order does not help among accounts, since anybody can create more. Deferring the check of a bond request to a later block would work for bonds, but gives an invalid request a receipt of success, and does not work for evidence, which locks no coins. Making validity a condition of the batch has every node repeat the pairings before it votes. A reserve for each lane needs no state: a correct producer includes only valid requests.

**Heartbeats are served in round-robin order.** Ordering by the last seen height was wrong: a flooder signs heights that are 60 old, and always looks more urgent than a node that has just restarted. The order uses the height of execution instead.

## Results

[benchmarks.md](../docs/benchmarks.md#churn) has the simulation of 48 hours. With bad shares the group count falls, because 2,653 slashings are departures too, and the DKG budget is then saturated.

The first three runs with faulty validators have equal figures because they share a seed, and neither padded reports nor the flood changed the outcome of any DKG.

## At the producer

Entries that need a costly check wait in a second queue, and one thread verifies the head of each class in turn. Verifying them with the forwarded signatures would let 3,000 false late complaints delay every purchase by 39 s. One queue with a flag would let a stream of invalid entries keep an unverified one at its head.

A producer queues one heartbeat for each validator. Version 1 accepted a heartbeat that changes nothing, since it might be a restart fence, so anybody could have held that slot with a replay. Such a heartbeat is a no-op now; a fence is signed again at each height anyway.
