# The handshake timeout ignores the network delay

A model testing slow links saw that restarted nodes did not rejoin over a delay of 1.9 s, which `network_delay_ms` allowed.

**Cause.** A dial takes two round trips, for TCP and Noise, and every node used `Timeouts::default`, which allows 5 s.

**Fix.** A handshake gets six network delays and a ping four, with the old values as minimums.

**Cost.** None up to a delay of 833 ms, and the default is 500 ms. Above that, a silent address holds a dial longer, and a link takes two dials for simultaneous for longer. Above 1.5 s, a dead peer is noticed later.

**Test.** `handshake_timeout_exceeds_four_network_delays` runs a real node against a silent seed. A rejoin over a delayed link was not run again.
