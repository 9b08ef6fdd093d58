# `/sign` called a request of the previous chain expired

A model testing the clients opened the link of an executed request after a relaunch, and read "It is proven that no block included it". A link had no chain ID, so the page proved the expiry of another transaction ID. For the same reason, an unsigned link could be paid on both chains.

Links now have a `chain` parameter, and the page refuses another chain's. It precedes the transaction, so that a truncated link cannot lose it. For a link without one, "expired" needs a signature that is valid on this chain. Otherwise the page says that the request may have executed before a relaunch, which it also says after a signer's key change.

An unsigned link without `chain` has the same bytes on both chains, and no genesis names its predecessor. Refusing it would break the links of the previous release. It therefore stays signable, with a notice, and with the [repeat warning](explorer-relaunched-outbox.md) in the browser that paid it.

Tests in `web/explorer/test/relaunch.test.ts`: `a request is called expired only if its link or a signature names this chain` and `an unsigned link that was paid on the previous chain warns of the repeat`.
