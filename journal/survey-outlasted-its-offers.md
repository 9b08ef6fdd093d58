# A survey outlasted its offers

## Problem

`faults --schedule empty-data --rate 200 --round-interval 1s --seed 2` failed with 4 nodes. The emptied node discarded a download every 4 s for two minutes, each within 15 ms. I first suspected the new extended mix, but `ff5317c1` failed alike with the default one.

The node reached one of its three peers. With under half of the answers, a survey waits 3 s. That peer wrote a snapshot every 2 s, and had deleted the offered one by then. The schedule's default rounds of 2 s hid this.

## Options

| Option | Result |
| --- | --- |
| A shorter timeout after a failed download | In a flood the faulty peers answer first, so they would choose the snapshot. |
| An offer starts a lease at the server | A lease ends after one snapshot interval, which is as short. |
| Ask the respondents again at the timeout (chosen) | The sample and its majority stay the same. It takes one round trip, at most 750 ms. |

A manifest can be large, so the node repeats the request only after a download has failed.

With the renewal, the same command passes in 49 s.
