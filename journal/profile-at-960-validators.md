# A profile at 960 validators

## Question

Which functions take a validator's CPU time after the fixes to the lanes, with groups of 400, a grid, delay on packets and five validators on each core? One machine holds too few validators for that.

## Result

One run of `76fad4af` on 24 hosts gave 86 ms of CPU time a second at 300 tx/s: 29 in the peers' thread, 25 in the replica, 16 in verification and 7 in the ledger. At 3,000 tx/s the hosts were saturated, and verification took 72 of 149.

**That profile was distorted.** To save build time I had set `lto = "off"`, which also disables inlining within a crate, so the signature library's vector code was over twice as slow as in a release. Its closures showed in the profile as functions of their own. `lto = false` keeps that inlining.

The run did show a real fault. After a burst of 9,000 tx/s, 99% of the new transactions got a 429 for 40 s, although they were fewer than the goodput. [Later runs](where-the-time-goes-after-the-speed-work.md) used the release profile.
