# One busy address delayed everybody's events

A model that replayed public outage reports found it. An address with eight streams requested 2,000 proofs, and another address's
beacons were 8 to 12 s late.

**Cause.** The first stream that needed a page read it for all, in the turn of its own address.

**Fix.** A stream waits 20 ms for that read, and then starts its own. The first result serves all.

**Test.** `stream_that_waits_for_its_turn_delays_no_other_stream`.

**Cost.** A page whose read takes over 20 ms can be read more than once.

**Rejected, without a trial.** If shared pages were read outside any turn, one address's replays would delay the live streams.
