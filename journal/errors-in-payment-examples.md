# Two examples of the manual were wrong

A model testing the clients found both.

**The Rust payout could pay twice with two workers.** It deleted the file of an expired transaction, and a slower worker could delete the replacement. A file system has no "delete if equal", so each attempt now has
a file of its own, which is created exclusively and never deleted. The race was found by reading. `concurrent_workers_replace_an_expired_payout_once` runs a copy of the new loop.

**The sponsor example failed at the base prices.** A validity of 10 minutes pays for state, so `max_fee` was 88, above `--sponsor-up-to 20`. The example now allows 100, with which the reproduction succeeds.
