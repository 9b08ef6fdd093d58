# A safety log is trusted only in its own file

## Problem

After a mass restart no restart fence can become final, so a validator votes on the basis of its safety log. That is safe only if the log is current. [Three](restored-validators-fork.md) [successive](old-backups-of-the-safety-log.md) [fixes](repeated-relaunch-registration.md) guessed its age from a file identity, the order of two file times, and file times against the genesis timestamp. The guesses by time failed both ways: a plain `cp` of an old log passed, and a joiner's unused original did not. A restored validator also ignored an observer that was ahead, and forgot a proof at its next start.

## What no protocol can do

No protocol has all of these properties:

1. It resumes unaided after more than a third of the validators restart.
2. It is safe under any number of rolled-back disks.
3. It keeps no state outside those disks.

Take an execution in which a quorum crashes at time `t` and restarts. By the first property, it votes. In a second execution, the same quorum runs on after `t` and finalizes blocks, and then its disks are rolled back to `t` while every witness is unreachable. By the third property each node has the same inputs in both, so it votes again, which forks the chain. An original whose copy has been used is the same case, since using the copy changes nothing in it.

The first property is a requirement, and validators on strangers' machines imply the third. **A validator with a rolled-back volume, or with the original of a used copy, therefore counts as faulty.** A fork takes 3,334 of 10,000 that are Byzantine or rolled back. `known_issue_volume_that_is_rolled_back_in_place_passes_as_current` and `known_issue_original_of_a_used_copy_passes_as_current` record both cases.

## Rules

1. A node falls back only on a log that stores the identity of its own file. No file time is compared with another time.
2. A log without an identity keeps its records, but is incomplete until the fence, `dervanta recover` or `dervanta upgrade`.
3. A validator whose fence is not final asks every peer that claims to be ahead for the commit and state certificates of its tip. A valid one, a snapshot's anchor or a trusted checkpoint goes into the log as a proven height, separate from the signed height. An observer's unproven claim delays nothing.

The fence and `recover` clear the proven height. Otherwise one mistaken checkpoint would prevent every later fallback.

A proof costs up to two pairings on the consensus thread. With only a limit for each peer, 3,000 liars could occupy a validator that a restart needs. All registered peers therefore share eight checks in each network delay, and so do all observers. Liars can use up that allowance and hide a proof, which leaves the validator where it would be without a reachable witness.

On real processes, three of four validators were rolled back from height 27 to 2 through hard links, without checkpoint URLs, and the fourth stayed down. Two of them ran for 12 s beside an observer. The observer then stopped, and all three restarted. `cd89f561` forked and reached height 41 within 20 s, and a development build with these rules stayed at height 2. That is one run each, on a busy machine.

## Options

These were compared by reasoning.

| Option | Drawback |
| --- | --- |
| Delete the file identity too | It reopens forks that were shown on real processes. A false alarm costs only time. |
| Poll a quorum before the fallback | A rolled-back quorum answers the poll itself. Polling everybody lets one absent validator prevent a restart. |
| Fetch blocks from observers | An observer may have pruned them, and could stall a download. Two certificates need no state. |
| Require a flag before `dervanta upgrade` binds an old log | No chain of version 1 or 2 would resume without it, so everybody would pass it by habit. The command binds a log only beside data that still needs the upgrade, so a log that is restored later stays incomplete. |
| Give no relaunch registration a log | Every relaunch would need `dervanta recover` at a quorum. |

Deleting the relaunch marker without a replacement would have reopened [its fork](repeated-relaunch-registration.md). The previous key directory now records that it has a successor. Only the first registration from a directory with an original log gets a complete log. An operator who has restored `identity.key` must run `recover`, and the command says so.

## Limits

- A certificate proves nothing to a node that knows neither its group nor its validator set. Such a node relies on a snapshot's anchor or a checkpoint.
- A backup of both directories of version 1 or 2 that is restored and then upgraded counts as a rolled-back volume.
