# The repair of long gaps, and the scrub's position

## Problem

A model testing storage removed 4,224 consecutive blocks from an archive, which then repaired none. The set of damaged heights kept the
first 4,096, and each block is verified against its child, which could not enter the set. With a shorter gap it repaired 4 blocks a second.
An earlier review had noted that the scrub stored no position, and that an I/O error started no repair.

## Fix

- Damaged heights are [ranges](archive-gaps.md), without a cap. File names and segment headers reveal lost records at each start.
- The repair waited 250 ms after each block before it checked the parent. It now polls again at once.
- Gaps take turns of 30 s, so blocks that no peer holds do not exclude lower ones.
- The scrub stores its height every 256 heights.
- A record whose read fails with `EIO` is requested too. If its segment cannot be copied, the old file stays under another name.

The first version of the turns took the next 16 heights, whatever their gaps. Refused requests for the higher ones then filled the
scheduler's window of 8, and `repairs_a_block_below_many_that_no_peer_holds` failed. A turn now covers one gap.

## Evidence

`lists_the_highest_heights_of_a_gap_of_any_length` and `continues_an_interrupted_pass_and_then_starts_a_new_one` failed with the old behaviour put
back. `repair_keeps_a_segment_that_it_cannot_read` covers `EIO`. The tester's script no longer shows the bug; it stops at 64 repairs, so the rate was not measured.

## Cost

An archive reads one header for each 32 heights of each log after a start, in the background. Each unrepairable gap delays a lower one by 30 s.
