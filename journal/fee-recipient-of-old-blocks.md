# An immutable block lost its fee recipient

## Problem

Models testing the API, storage and operations each found that `fee_recipient` of an old block became `null`. The node looked up the
proposer's owner in the current state, which drops a validator two evidence periods after its last duty.

## Options

| Option | Verdict |
| --- | --- |
| A field in the history record | Changes the state root. |
| A field in the results | Changes the digests by which archives repair each other. |
| A file from validator ID to owner | Chosen. IDs are never reused, and owners never change. |

The file alone fails on an archive whose validators left before this release, or that installed a snapshot. The owner is the sender of
the bond, so such a node searches genesis and then its receipts, for 1 s in each request, and answers 503 until it finds it. Later requests continue
the search. A search alone fails on a node that has pruned the bond, so both exist.

The file is rewritten with an fsync in each block that bonds a validator, before that block is published. It takes a few bytes for each validator. The search was not timed on a long chain.

## The same kind

A review noted that immutable URLs lack the chain ID, so an HTTP cache would serve the old chain for a year after a relaunch. `max-age` is now 60 s.
A cache thus asks again each minute, and can be wrong for one minute after the switch.
The review also named the index's use of the current maximum validity for old expiries. That errs towards `pruned` unless a version lowers the maximum, so it is unchanged.

## Evidence

`archive_keeps_the_fee_recipient_even_without_the_file_of_owners` and `node_that_has_pruned_the_bond_keeps_the_fee_recipient_across_a_restart`.
Their first draft never removed the validator, because a bond's lock also lasts in block time. The reproduction on real processes no longer shows the bug.
