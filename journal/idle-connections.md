# Idle connections excluded new clients

A model that replayed public outage reports found it. With 8,192 addresses that each kept one idle connection, new addresses and
health checks got no response.

**Cause.** A new connection replaced only one of its own address, or of an address that held at least two more.

**Fix.** It also replaces the longest idle connection of an address that holds one more.

**Test.** `a_new_address_replaces_the_longest_idle_connection`.

**Cost.** At the limit, each new connection can scan all others. If every connection is busy and has its own address, a new one is
still closed.
