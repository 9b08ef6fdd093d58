# A slow link left a validator throttled for good

## How it showed

A model testing overload limited one of seven validators to 800 kbit/s for 35 s. Ninety seconds after that, the node still estimated and declared 3 to 5 Mbit/s, answered 429 during downloads, and had no role. A restart kept the declaration. In one run the node also started a region of its own.

## Cause

The estimate rose only with traffic or with bursts. A node without roles sends too little, and a burst needs eight distant peers. After a restart the default was no measurement, so the node declared nothing.

A region survey on the slow link found no near validator. Later surveys never returned a node to having no region, and they ended after the fourth.

## Fix

An estimate below the default expires 30 s after the last congestion, unless bursts are possible. The default then counts as measured, also after a start. It returns in one step, because a validator may declare only once in an epoch, and an intermediate value would use that up.

A survey without another near validator does not count, and is repeated at doubling intervals. A node gives up a region that it has started if every landmark is near and most have none. My first version gave up any region, which also undid a configured one after a restart without `--region`; an existing test found that.

## Tests

`low_estimate_expires_without_congestion_and_lasts_longer_each_time`, `default_counts_as_measured_only_after_a_time_with_peers_and_without_bursts` and `region_that_a_slow_link_has_caused_ends_with_it`.

On real processes, the estimate and the capacity were back within 90 s of the link's recovery. The region was still that of the slow link when that run ended, before its next survey was due or had taken effect.

## Cost

A node whose uplink really is slow, and that cannot send bursts, claims the full capacity again after 30 s, and then after twice as long each time, up to 8 minutes. Each time it may get roles until its link congests and the chain accepts its next declaration.
