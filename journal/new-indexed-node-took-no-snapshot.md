# A new indexed node took no snapshot

[Withholding the blocks](unprovable-tip.md) has replaced this fix.

## Problem

A model testing storage started a new node with `--index` on a chain older than `evidence_period`. It executed every block from genesis, and over a slow link to the only archive it never synced.

This was a regression of [the proof of an indexed node's tip](forged-data-after-a-change-of-options.md). Genesis is an expired tip, so the first block made that proof necessary, and each further block invalidated it.
[Freezing the tip during a download](unverified-blocks-were-served.md#related-defects) was not enough. A survey ends after 750 ms once half of the peers have answered, which is often before a slow archive's proof arrives.

## Fix

- A new pruning node with an index accepts no block on an expired genesis for 8 s, nor during a download that starts by then. It then has no block to prove, and needs no archive.
- A survey whose candidates lack only that proof waits up to 8 s for its remaining peers.

The conditions for installing a snapshot are unchanged, so forged blocks and rows still cannot outlive one. Deleting the index at the installation was the other option. It was not tried.

## Cost and limits

- Such a node starts 8 s later if it chooses blocks.
- While no peer proves the tip and one is silent, surveys start every 18 s instead of every 4 s.
- A node that gets no usable offer in those 8 s executes blocks, and then needs the proof. No peer can prove a tip of protocol version 1.

## Evidence

`new_indexed_node_freezes_an_expired_genesis_until_it_has_chosen_blocks_or_a_snapshot` and `waits_for_the_proof_of_an_unverified_tip_from_the_slowest_peer`.

| Tester's script, 7,000 bytes/s from the archive | Ignored surveys | Synced after |
| --- | --- | --- |
| As found | 45 | Not within 181 s |
| With the tip frozen during a download (one run) | 12 | 62 s |
| With this fix (two runs) | 0 | 5 s |

## A crash before the installation

The same tester read that the node removed `expired-height` before it installed a snapshot, so that a crash between them kept unverified blocks. Another fix had already reversed that order.
`distrusts_its_tip_after_a_crash_before_the_installation_of_a_snapshot` now checks it. It was not run on real processes.
