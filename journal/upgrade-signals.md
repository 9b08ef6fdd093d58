# Activating a version by signal

## Problem

No rule could change on a running chain. With 10,000 operators, a common restart is a long pause. The options were
compared by reasoning.

## Activation

| Option | Drawback |
| --- | --- |
| A height in the release | Every chain needs its own, and it passes whether or not anybody has upgraded. |
| A flag in each header | Only proposers speak, so hearing from 10,000 validators takes days. |
| A signal whenever the binary supports the version | Installing a bug fix would be consent to new rules. |
| A transaction that the operator enables, a quorum, and a notice period | Chosen |

A signal cannot be withdrawn, and a fixed height never moves. Otherwise 30% could cancel each upgrade at the last
moment. They can still complete a quorum when only 37% of the set is correct and ready. A higher threshold would
give them a veto, so the notice period is the protection. Reusing `evidence_period` for it would have saved a
parameter, but no version may shorten that period.

## A node without the rules

It stops before its replica learns of the activation height. Stopping at execution would be too late: it would have
voted for a block under the wrong validity rules. It likewise checks a snapshot's anchor before the download is
decoded, since it would otherwise blame correct peers for a format that it does not know.

## The test version

A Cargo feature was the first idea. Features unify across a workspace build, so the production executable of a test
run would have contained version 3. The list of migrations is now a value, and a second executable passes a longer one.

The first assertion was wrong: it expected the doubled fee in the activation block. A block charges the prices in
its parent's state, which clients have been quoted, so the new fee starts one block later.

## Wire versions

The release put one version into the Noise prologue, so any difference failed as a bad key. The range now travels in
the encrypted payload, and the responder answers before it refuses, so both ends learn the cause. The prologue changed
once more, to keep the release out: it bans a peer for an unknown message format.

## Measurement

Development builds near `0450709`; 7 nodes, 1 s rounds, no load or emulated delay, on 32 shared cores; one run. Six nodes were
killed and replaced in turn, the seventh exited before height 18, and it was replaced 5 s later. The timestamps of the
21 blocks were at most 1,080 ms apart, and 1,001 ms at the activation. The test repeats this with 4 nodes and 20 tx/s,
and checks every receipt.
