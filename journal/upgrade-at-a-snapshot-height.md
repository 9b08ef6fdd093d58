# An upgrade during a pause at a snapshot's height

## Problem

A model testing storage stopped a chain of release `d33159a` at a snapshot's height, and started three of four validators with this release. One of them needed a snapshot, and the chain stayed paused.

That release wrote no [`state-certificates`](stored-state-certificates.md). Recovery loaded the tip's snapshot and replayed no header, so no peer had a certificate to prove an anchor with.

## Fix

Without a stored certificate, recovery searches the headers between the last two snapshots for the newest one. It then executes the blocks from the older snapshot, and keeps the certificates of their headers.
The header alone is not enough, because a proof also needs the summary of the certified state.

## Cost and limits

The first start after the upgrade executes one more snapshot interval of blocks. A node that lacks the older snapshot or one of those blocks starts without a certificate, as before.

## Evidence

`proves_a_snapshot_after_an_upgrade_at_a_snapshot_height`. The first attempt failed it: if the last header had no signature, it recovered the certificate but not the ledger for stale reads.
In the tester's script the chain was still paused after 120 s, and with the fix it resumed after 2 s (one run each).

## Open: no header has a signature

A model testing the core repeated this with rounds of 50 ms and a snapshot interval of 2. Most headers then lack a state signature, and none above the older snapshot had one. The chain stayed paused. With an interval of 8 it resumed, in two runs.

No stored signature covers either snapshot, so no recovery can produce a proof. Only [signing the state again](stored-state-certificates.md) in the pause could, which is a change of the protocol, and was not attempted.
The test is `known_issue_upgrade_in_a_pause_proves_no_snapshot_above_the_last_state_signature`.
