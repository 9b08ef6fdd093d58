# A long poll slept while the node had the proof

A model testing histories reconnected an observer during a pause. A request without a wait had the proof after 0.8 s, and the poll that was already open returned after 30 s.

The poll woke only for a certified tip. A header's `parent_state_signature` certifies the height below the tip, which changed nothing
that the poll watched. `Progress` now holds the newest certified height, and the poll wakes when that rises. During a catch-up, it therefore repeats its search for each such header.

`completes_a_long_poll_when_a_header_carries_the_certificate` shows it, and the finder's reproduction no longer does.
