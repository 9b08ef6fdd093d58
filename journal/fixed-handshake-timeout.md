# The handshake timeout ignores the network delay

A model testing slow links saw that restarted nodes did not rejoin over a delay of 1.9 s, which `network_delay_ms` allowed.

**Cause.** A dial takes two round trips, for TCP and Noise, and every node uses `Timeouts::default`, which allows 5 s.

**Open.** No fix was tried. The handshake and ping timeouts should scale with `network_delay_ms`. The former is also the period in which a link takes two dials for simultaneous.

**Test.** `known_issue_handshake_timeout_ignores_the_network_delay` shows that a real node ends its dial within four network delays.
