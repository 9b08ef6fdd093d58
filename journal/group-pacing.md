# Pacing DKGs under churn

## Problem

Keep at least 190 of 200 groups active with 10,000 validators and 200 joins or exits an hour, within 300,000 key-setup bytes a block. A replacement takes 794 heights, so its DKG has to start before the old group is known to retire. All figures come from `dervanta-churn`.

## The forecast

A group's time to the departure limit is forecast from the rate of departures in the whole set, and multiplied by a percentage.

| Percentage | Run | Fewest groups | Most groups | Mean bytes a block |
| --- | --- | --- | --- | --- |
| 100 | 7 days | 180 | 217 | 160,046 |
| 85 | 36 hours | 189 | 223 | 161,430 |
| 75 | 36 hours | 198 | 235 | 167,504 |
| 75 | 7 days, two seeds | 190, 196 | 245 | 174,026; 171,450 |
| **70** | 7 days, three seeds | 199, 197, 199 | 268 | 179,409 to 184,501 |
| 66 | 36 hours | 200 | 302 | 195,182 |
| 50 | 36 hours | 200 | 345 | 244,204 |

The mean forecast fails. Reasoning: departures are random, so about half of the groups reach the limit before their forecast. 75 looked sufficient over 36 hours, and touched 190 over 7 days. **Decision:** 70.

## Small sets

A change of the default ejection penalty gave the short test other genesis groups, and its fewest active groups fell from 20 to 15 of 20. With 1,000 validators the window holds only about 22 departures, so the measured rate is off by a fifth either way. The constant had been tuned on 220.

The forecast now adds the square root of the count, and uses 75%. For 220 departures that equals the earlier 70%, and for 22 it is 63%. In 16 other seeds with 1,000 validators and late complaints:

| Forecast | Fewest groups, mean | Worst seed | DKGs |
| --- | --- | --- | --- |
| 70% | 17.7 | 16 | 798 |
| **75% of the count plus its root** | 18.7 | 16 | 830 |

The worst seed did not improve. Groups that share 40% of their members probably become unfit together, whatever the forecast.

## Ejections

The first version applied only the daily cap and the churn limit, which permit 300 ejections in six epochs. With 30% crashed, the count fell to the minimum of 100. With the cap spread over the day's epochs, and the forecast at 75 instead of 100, it stayed at 199. The two changes were not measured separately.

## Genesis lifetimes

Reasoning: if the first of 200 genesis groups expired after 1/200 of the lifetime, 18 would retire before any replacement could activate, leaving 182. The first expiry therefore comes one lead time after genesis.

## A day of exits

No forecast helps here: the pacing is saturated, and the count falls to 100 with the percentage at 100, 75 or 70. Four times the budget gives 174. Making exits wait at 190 groups instead of the minimum would keep the count, and lengthen the exit queue instead; that was not tried.
