# The supplied proxies withheld receipts

A model testing the API stopped the archive behind nginx, which then answered 503 for receipts that another node proved. With the archive running, both proxies sent half of the polls for an old receipt to a pruning node.

**Cause.** A node without the block answers 200 with the cause `pruned`, which a proxy cannot tell from a proof. So nginx sent lookups only to archives, and both sent polls anywhere.

**Fix.** With the header `Dervanta-Failover`, a node answers 503 if it lacks a block, or is not synced and has no proof. nginx then asks an archive, then every node, and finally any node without the header. HAProxy asks an archive, through two internal frontends, because it retries only within one backend.

**Rejected.** Sending every poll to the archives needs no header, but one archive that hangs or is cut off would then stall the receipts of all senders.

My first configuration asked every node at once after a 503. The test with an unresponsive archive failed, because that upstream skips no node.

**The internal sockets.** They were abstract at first, which needs no directory. When a reload cannot bind a port, HAProxy pauses the old worker's listeners and tries again. It cannot pause an abstract socket, so that worker stopped, and the API was down. The tests had replaced those sockets with files, and never reloaded. The configuration now has files too, which a new worker inherits from the master, and the test fails a reload. Loopback ports would have let any local user reach the internal frontends.

**Tests.** `nginx_passes_history_requests_to_a_usable_archive` and its counterpart for HAProxy, and `node_refuses_a_proxy_the_receipts_that_it_may_lack`.

**Cost.** A poll passes HAProxy twice, and one above 8 KiB goes to an archive. In a pause, nginx asks every node once more.
