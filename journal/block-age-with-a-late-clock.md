# The diagnosis called an old block new

A model testing clocks set every node's clock back four hours. After a pause of 15 s, `block_age_ms` was 32, and the message called the newest block "0 s old".

The age was the wall clock minus the block's timestamp, and at least zero. It is now also at least the monotonic time since the node started the next height. That costs nothing.

`diagnosis_states_the_age_of_a_block_whose_timestamp_is_ahead_of_the_clock` shows it.
