# A stall made every validator dial the seeds

A model reviewing the code for 10,000 validators computed it: after the stall timeout each sent a status to a seed every 2 s. One common seed would need 3.9 s of CPU time for those handshakes.

A node that reaches most of its neighbours now includes the seed with probability `100 / N`. One that does not still sends every time. A node whose connected neighbours all lie thus asks a seed once in 200 s at 10,000 validators, and still asks a random validator every 2 s.

`stalled_validator_rarely_sends_to_a_seed_while_its_neighbours_are_connected` shows it.
