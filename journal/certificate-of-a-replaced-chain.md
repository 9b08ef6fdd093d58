# The certificate of a replaced chain

A model reading the code suspected it, and a test confirmed it. A snapshot ended the withholding of unverified blocks, but their newest certified state stayed in memory and in `state-certificates`.
Until the next certificate, `/v1/state` with `allow_stale` and `min_height` described that state, which could be forged.

**Fix.** Before it publishes a snapshot above unverified blocks, the node removes its certified states, its pending beacons and `validator-owners`, in which a forged chain could have assigned another owner to an ID.

**Cost.** That read gets 503 until a certificate arrives. An archive searches its blocks again for the owners of departed validators.

The test is `serves_no_certified_state_of_the_unverified_chain_after_a_snapshot`. It was not shown on real processes, where the next certificate ends it within a round. The beacons and the owners have no test.
