# nginx did not fail over from an unresponsive node

**Found by** a model testing the operator's tools.

**Symptom.** With one of two nodes under SIGSTOP, 11 of 28 commands through `deploy/nginx.conf` failed or hung. HAProxy was not affected.

**Cause.** The kernel of a stopped process completes TCP handshakes. Clients aborted after 5 s, before `proxy_read_timeout 45s`, so nginx never reached the next node. With `max_fails=0` it never skipped a node either.

**Fix.** Routes that cannot wait long have a read timeout of 4 s, and a failed node is skipped for 5 s. nginx counts `http_503` as a failure too, so repeats after a 503 use a second upstream that skips no node. It also serves a request for which all nodes were skipped, which is the only `POST` that reaches it.

**Rejected without a run.** With a shorter timeout alone, every second request takes 4 s, and every second poll fails. With one upstream that counts 503s, a pause takes out every node, and a client's `min_height` can take out the archive.

**Cost.**

- Each node is listed twice, and a `GET` that gets a 503 costs one more request, which may wait another 2 s.
- After one connection error an archive is skipped for up to 5 s, in which reads of old data get `pruned`. A long poll that an overloaded node evicts is such an error. That was a [bug of its own](client-made-nginx-skip-the-archive.md).
- A submission that takes over 4 s gets a 504, which clients treat as any lost response.
- In a pause with an unresponsive node, a read that probes it gets its 503 after 8 s, so the client sees a timeout: 7 of 30 reads, and 30 of 30 before. The status and the diagnosis failed in 0 of 60, and in 28 of 60 before.

**Tests.** `check_unresponsive_node`, and `check_lost_submission` for the `POST` after all nodes were skipped. On real processes 0 of 56 commands failed, in at most 5 s each, and 17 of 56 with the old file.
