# One collector in each sector

## Problem

Eight random collectors leave a third of the eight regions without one, so a result crosses an ocean twice to reach them. They also followed from the chain ID and the epoch's number, so anybody could compute those of every future epoch.

## Vote collectors

Sampling them from the whole set at each height would put a dial before every certificate. An epoch therefore has a pool of 16 in each sector, from a beacon that is one epoch old, and each height's beacon selects from the pool. At 10,000 validators, each of the 600 primary aggregators keeps 128 links instead of 8, and each validator in the pool 600. Messages and pairings do not change. Disabling 100 of the pool leaves 14% of the heights without a primary (computed), and [volunteers](private-roles.md) serve those.

The cost is that 128 collectors, instead of 8, must each find and ban the aggregators that send invalid sums.

## Share collectors

| Seed | Links of a member at 10,000 | A collector's list of invalid senders | Heights that 100 victims delay |
| --- | --- | --- | --- |
| The epoch | 64 | Lost at each epoch | 6% |
| The height, from two in each sector | 128 | Used half as often | 3% |
| The group's generation (chosen) | 64 | Lasts as long as the group | 6% |

These figures are computed. An attacker that reacts in 2 s gains nothing from a role that lasts longer than an epoch. In a large set, beacons still choose the members and the group. In a set below 400, every validator is in every group, so share collectors are predictable and only the volunteers protect them.

## Gain

Simulated, with 64 validators, eight regions, 500 ms rounds and 40 heights, directly before and after this change. Cells are the mean / p99 receipt time in milliseconds.

| Seed | Healthy, before | After | 30% crashed, before | After |
| --- | --- | --- | --- | --- |
| 0 | 964 / 1,315 | 924 / 1,269 | Not run | Not run |
| 1 | 934 / 1,253 | 930 / 1,264 | 1,439 / 2,341 | 1,350 / 2,055 |
| 2 | 975 / 1,333 | 929 / 1,270 | 1,721 / 2,692 | 1,419 / 2,378 |

The healthy gain is about 30 ms, where the model has 35 to 50 ms. The change also alters the genesis, and so the ranks. The number of crashed proposers then differs, which probably explains most of the other columns.
