# The node's clock

With the wall clocks of 5 of 7 validators stepped by +4 h for 10 s, the release of format version 1 settled a one-hour
draw at once. Timestamps never fall, so no block followed. A shared NTP source is enough to cause that.

The node must ignore such a step. It must also follow one when the step corrects a clock that was wrong at the start.
Locally the two look the same, so some outside evidence has to decide.

| Option | Why not |
| --- | --- |
| Bound a block's distance from its parent | A chain must resume after a pause of any length. |
| Never follow a step | A node that boots before its NTP client stays wrong until somebody restarts it. |
| The median of the peers' times | It needs a new message, and gives 30% of liars a lever on nodes with few neighbours. |
| **Follow a step only toward the time of final blocks** | Chosen. A quorum has already vouched for each timestamp. |

None of the rejected options was built.

A final timestamp is only a lower bound on the true time, since the block may be old. The filter keeps the highest
bound, advanced by the monotonic clock. The tip at the start counts too, so correction also works during a pause. That
matters because wrong clocks can be the cause of the pause.

Working through cases changed the first draft four times:

- "Follow if the wall clock is nearer to the chain" lets a proposer that postdates by the tolerance justify a step of
  twice that, in every block. A forward step therefore needs a block that is ahead by more than the tolerance.
- An error below the time to finality can then never be corrected. Steps up to 5 s are slewed at 1%, which an attacker
  with control of NTP could do to the monotonic clock anyway.
- The highest bound stops being one when the local oscillator runs fast for days. It decays by 0.1%.
- A lagging node underestimates the chain's time, and follows a wrong backward step. It keeps its previous offset, and
  returns to it when newer blocks disprove the step.

[The review](version-2-review.md) found a fifth case: in a pause no block disproves that step, so the wall clock's return must count.

Linux's `CLOCK_BOOTTIME` is the base, so that a devnet on a suspended laptop does not take the sleep for a step.

## On real processes

One run: 7 nodes of a debug build on one machine, 1 s rounds, libfaketime on the wall clock only.

| Step | Result |
| --- | --- |
| 5 of 7 by +4 h for 10 s, with a one-hour draw | 10 blocks meanwhile, and the draw stayed open. The diagnosis named a step of 14,400 s. |
| Back again | 3 blocks in 3 s; the newest timestamp was 45 ms old. |
| A node starts 30 s ahead; another 300 s behind | Neither was `synced`, and each diagnosis named its offset. |
| Both are corrected | `synced` and `voting` within 0.6 s, with no restart |

The first diagnosis blamed the clock whenever a running node was not synced and its newest block had arrived over 5 s
old. On emulated 2 Mbit/s uplinks, nodes that shared one clock then logged it 43 times: finality was just slow. A block
must now be 5 s older than its whole height has lasted, three times in a row. The run above was repeated with that rule.

## What remains

Later entries cover [a quorum that starts with clocks ahead](clocks-ahead-at-a-start.md),
[a slow clock that no block can correct](slow-clock-of-a-needed-validator.md), and
[a hypervisor that stops the monotonic clocks](paused-virtual-machines.md). [Time polls](time-polls.md) add a second source of the bound.
