# The price of an outage

## Problem

Version 1 took 1% of the bond from a validator that was unseen for an hour. Nobody had set that beside the income. Among 10,000 validators at 3,000 tx/s a validator earns 25,920 coins a day, so one power failure at night cost 386 days of income. A home operator with one such outage a year ran at a loss.

## What the penalty has to do

It does not protect safety or the beacon: slashing does. It has two jobs.

- A validator that wants to stop should exit, and not just switch off.
- An exited member should serve its groups until they retire, which takes at most 12 hours.

Both hold if the penalty exceeds the cost of running a node for half a day. For a validator that makes no loss, that cost is below half a day's income.

A cheap ejection gives an attacker little. At most 3% of the set is ejected in a day, and a group is unfit only at 8% within its 12 hours.

## Options

All figures are computed. The wait for the bond adds 7 to 8 days to each ejection.

| Option | Days of income | Assessment |
| --- | --- | --- |
| 1% of the bond | 386 | Only data centres survive it. |
| 0.1% | 39 | Three outages take 38% of a year's income. |
| **0.005%** | 1.9 | Four times what the two jobs need. Three outages take 8%. |
| None | 0 | An exited member has no reason to keep signing. |
| A timeout of 12 hours, so that an operator can sleep through an outage | | An exited member's groups would retire before the timeout, so it could switch off for free. |
| A return without a new bond | | It would save the week's wait. But the validator's groups already count it as departed, so it needs a second kind of join. Not built. |

The first block of version 2 lowers an upgraded chain's penalty to the same share.
