# Where the time goes at 10,000 validators, after the speed work

## Question

960 validators now carry 3,000 tx/s at a p99 of 1.5 s, but `ff5317c1` stalled only at 10,000. Does that size launch, carry the load and recover, at either round interval, and what limits it then?
