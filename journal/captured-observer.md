# Faulty sources kept an observer's transactions out of the chain

A model testing faulty peers found it. Among 14 validators, 4 faulty ones were nearest to an observer, and took turns to deliver first. Within minutes they were
all four of its sources. 8 of 8 payments through the observer then expired, while it reported `synced`.

## Cause

A source stayed for as long as it was sometimes first, so the faulty ones were never replaced and each correct one was. The stated 0.8% held only for the first choice.
Entries went only to connected peers, and their failure changed nothing. Two siblings were found by reading: an observer sampled its first hops from *all* connected validators, so
faulty ones could dilute them by dialing it; and every reconnection renewed a source's deadline.

## Fix

- A retry at a node outside the validator set dials random **fallback relays**, which rotate while retries continue. Half of them are replaced at a time, because the data path never waits for a
  dial, and an attempt's timeout can exceed the rotation interval.
- First hops come from the sources and those relays, which the observer has chosen itself.
- The oldest source is replaced when the set has been unchanged for 4 stall timeouts, and only a source's first connection extends its deadline.

Rotating the sources alone would delay a payment by a minute or more, which exceeds its validity with short rounds. Dialing the producers instead would make every observer compete for the 64 guest slots of the same 8 nodes.

## Cost

An observer dials one validator a minute, and resubscribes to the lanes that the replaced source pushed. While it retries, it holds up to 4 more links. Neither cost was measured.

## Evidence

The tester's script waits up to 15 minutes for a lasting capture, which the rotation prevents. A copy forces the capture instead: its proxies cut the observer's links to correct validators until
all four faulty ones are connected, and then stop doing so before the payments. With the previous release 8 of 8 payments expired, and with the fix none did (one run each).
The copy's first version refused those links. A failed dial makes the next use the registered address, which bypasses the proxy, so it could not prove the capture. It now closes them after the handshake.

`observer_gets_entries_into_the_chain_although_all_its_sources_are_faulty` fails without the relays. The other tests are `observer_samples_detours_from_its_sources_despite_3000_other_connections`,
`replaces_one_source_each_minute_although_all_deliver` and `replaces_a_source_that_reconnects_between_two_polls`.
