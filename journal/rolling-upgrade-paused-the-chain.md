# The documented rolling upgrade paused the chain

A model testing the core restarted four validators in turn, and waited until each was synced, as the manual said. Blocks came 11 s apart, and an untouched node answered 503.

**Cause.** A node is synced a round before its restart fence is final, so two of four were not voting.

**Fix.** The manual says to wait for `voting`. That is the control of the finder's script, which showed no pause. No code changed, so there is no new test.
Delaying `synced` until the fence would have made reads fail longer, and observers have no fence.
