# Prepared links were down a quarter of the time

A model reviewing the code for 10,000 validators measured it on the transport: a link to a collector was down from 30 to 40 s, and from 70 to 80 s. It computed about 15,000 dials a second for the whole set.

`prepare_links` restarted only the dialer's idle timer and sent nothing, so the other end closed the link after 30 s. It now sends a ping if the link has sent nothing for half of the idle timeout. Released nodes already count a ping as use.

That costs one ping and one pong in 20 s for each of a member's links, about 6 frames a second at each of 10,000 validators (computed). `prepared_link_without_messages_sends_a_ping` shows it.
