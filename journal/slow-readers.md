# Slow readers filled the shared send queues

A model testing faulty peers found it. 17 registered peers requested snapshot chunks and read 2 KiB a second. Each server grew from 35 to 547 MiB, and a
restarted validator got no block for 120 s. Ten guests did the same to a new observer.

## Cause

When the 512 MiB for all `Bulk` queues were used, the transport dropped the *new* message, so the peers that caused the shortage kept their bytes and all others lost theirs.
The sync server also went on answering a peer that had not read its earlier responses. The `Control` and `Normal` pools had the same rule, softened by small guarantees that guests lack.

## Fix

| Option | Assessment |
| --- | --- |
| Give responses a lifetime of 20 s | A message that has started never expires, and a slow reader always has one. 512 peers would still fill the pool. |
| Guarantee each peer one response | 3,000 faulty validators would hold 3 GiB. |
| Drop from the longest queue | With many attackers, a correct peer with several open requests has the longest. |
| **Reset the link with the oldest queued message** | Chosen, for all three priorities. |
| **Answer no request of a peer with 4 MiB of unsent responses** | Chosen too. It keeps the pool small unless over 100 registered peers stall. |

The server produces 5 MiB a second, so a response is the oldest in a full pool only after about 100 s, or 25 s among guests (computed). The link is reset, and not only its queue,
because the wire format cannot abandon a message that has started.

## Cost

A full pool costs one scan of the links for each reset. A correct peer that has the slowest link during such a shortage loses its connection, and dials again.
Over 100 slow registered peers can still hold the documented 512 MiB.

## Evidence

With the tester's script, the restarted validator caught up in 1 s, and the servers had 103 MiB (one run). With 10 guests, a new observer synced in 1 s, and the servers had 76 MiB (one run).
`delivers_to_a_reading_peer_after_stalled_peers_fill_the_total` fails without the reset. `serves_a_peer_only_while_it_reads_its_responses` tests the server's rule.

## A flood by idle validators

The same tester confirmed that 250 pending validators, which each request a chunk every 10 s from all 4 servers, keep a further one from syncing for over 180 s. In one run after this fix it synced in 159 s, which is no evidence of a change, because those peers read their responses. That is a shortage of rate and not of memory.
The server divides 5 MiB a second fairly, so each of 251 peers gets a chunk every 50 s, while a request lasts 20 s. Nothing at the server distinguishes the correct requester from the others. These designs were considered:

| Design | Assessment |
| --- | --- |
| Charge more for a repeated chunk | It would pass the tester's script, whose peers all request chunk 0, and stop no attacker. |
| Serve one download to its end | The expected wait is the same. |
| Let the requester use its grid neighbours | A pending validator has none. Each would serve one chunk in 24 to 32 s, and the download's window shrinks to 2 at that latency. |
| **A hash assigns a few servers to each key, and they reserve a share for it** | Chosen. About 10 faulty validators then compete with the requester at each of them, instead of 3,000. |

The survey's majorities assume a new random sample, and a fixed one has over a third of faulty members for a quarter of all keys (computed). The assigned servers therefore choose a snapshot only by a majority, and only while random samples have none.
A first version also took sources from the random samples of a flood. Only faulty peers answer those, so one of six downloads did not end in 10 minutes.

Reserved shares applied only while over 32 peers waited. Idle validators that request one after another never reach that number, so the condition is gone.

With real queues at simulated servers, all flooded by 3,000 of 10,000 validators, 200 chunks took 112 to 236 s while the faulty ones also withheld chunks (10 runs), and 41 to 49 s without a flood.
`distant_requester_syncs_while_3000_idle_validators_flood_every_server` and two variants show it. The cost is that a peer without a reserved share competes for an eighth of a flooded server's rate, instead of half.

### Not fixed

- A requester that knows only a few servers, as in the tester's script, has no assigned one or shares them with every attacker. No order of service can help it: 251 indistinguishable peers share 20 MiB a second, so 12 MiB take some of them 150 s. The script still fails, with 6 of 12 chunks after 180 s. The requester would need to learn current validators before it has a state. `known_issue_flood_starves_a_requester_that_knows_few_servers` records it.
- For about 3% of keys, at least half of the 24 assigned servers are faulty (computed). An attacker can also choose new keys that share one victim's servers. Such a node gains nothing from them.

### No order of service passes that test

The test gives one server 3,001 peers with the same requests at the same times, and none has a reserved share or an earlier cost. Any of them could be the correct one. The server sends five chunks a second, so within the lifetime of a request it leaves at least 2,900 unanswered, whatever its rule. A rule that favours the test's requester only starves another ID. Smaller chunks or a longer lifetime avoid the timeout, but leave each peer 1.7 KiB a second.

A fix must therefore give the requester more servers. Their addresses are in the state that it lacks, and no message of this wire version carries them. Taking them from the unverified first chunks of a snapshot needs those chunks, which the flood withholds. No code was tried.
