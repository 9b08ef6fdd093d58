# Names that time out stopped every dial

A model testing faulty peers found it, on 7 unchanged validators with DNS names and a preloaded `getaddrinfo`. Two validators stopped, and
their names timed out after 10 s. When a third restarted, it had no neighbour after 180 s, and the chain stayed halted with a quorum running.

## Cause

`lookup_host` queues `getaddrinfo` on Tokio's blocking pool, which has 2 threads in the peers' runtime. A dial's timeout of 5 s drops the
future but not the queued call, so each slow name added 10 s of work every 5 s to one FIFO queue. The check for a private chain had the same
mistake in another form: it resolved up to 63 names one after another under a lock, and every dial to an internal address waited for it.

## Fix

| Option | Assessment |
| --- | --- |
| A larger pool | Any fixed size is filled by enough names. |
| An asynchronous resolver library | It bypasses NSS, so names that resolve today could stop resolving. Not tried. |
| **One thread for each lookup, and one lookup for each name** | Chosen. A slow name holds only its own thread. |

A dial uses a name's last addresses if the lookup fails or takes over 1 s. Without that, a name whose first name server is dead resolves just
after the dial's timeout, and might never be dialed. The private-chain check resolves its sample concurrently, and returns once the majority is decided.

## Cost

A dial of a name starts a thread with a stack of 512 KiB; an IP address needs none. The threads are bounded by the names that the node is dialing, not by a
constant. If no thread can start, the dial uses the last addresses or fails. A name that was deleted keeps its last addresses until the registered address changes
or the node restarts; the handshake still authenticates the peer. Thousands of slow names were not run.

## Evidence

In the tester's script, the chain resumed 3 s after the restart (one run). The tests are `resolves_a_name_while_repeated_lookups_of_20_others_block`,
`returns_the_previous_addresses_if_a_lookup_fails_or_blocks` and `classifies_a_chain_while_a_minority_of_lookups_block`. They inject a lookup function,
which the old code did not allow, so only the script was run against the old code.
