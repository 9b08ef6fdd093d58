# Reverse proxies and the service unit

The manual recommended a proxy, but none had been tried. Behind one, all clients were one address to the
[quotas](api-quotas.md), so one client could hold all 2,048 event streams or long polls against the others.

| Source of the client's address | Assessment |
| --- | --- |
| None; the proxy limits its clients | It cannot count receipt queries or unsent bytes. |
| The PROXY protocol | nginx's HTTP module cannot send it, and it prevents the reuse of upstream connections. |
| `X-Forwarded-For`, trusted from loopback by default | A tunnel or a TCP proxy passes the client's own header on. |
| **`X-Forwarded-For` from listed proxies** | Chosen, and the only one built. |

Quotas are charged to connections, and eviction closes one. HTTP/1 carries one request at a time, so each request simply moves its
connection to its client.

## What the real programs showed

The tests ran nginx 1.22.1 and HAProxy 2.6.12.

- HAProxy closes the connection with its 413. A client that is still sending then sometimes gets a broken pipe instead, and curl
  over HTTP/2 got no status in three of three tries. The first test passed once, and failed within 150 repetitions. It now awaits
  `100 Continue`. nginx answered 413 in all 150.
- Without its `X-Forwarded-For` line, the nginx configuration fails the test, as it should.
- A health check on `/ready` alone would take every node out during a pause, and hide the diagnosis. HAProxy therefore has the
  first node again as an unchecked backup, and nginx has `max_fails=0`.

The files also ran by hand on port 443 over IPv4 and IPv6. The Certbot step has not been run, since it needs a public name.

## The clock at the start

`After=time-sync.target` waits only if a daemon's own wait service is enabled, and those services have different names. The unit
instead polls `timedatectl`, which reads the kernel's flag. It gives up after two minutes: a few wrong clocks count toward the
faulty 30%, but validators that all wait for an unreachable time server would stop the chain. The command is tested with a stub of
`timedatectl`, and the unit only with `systemd-analyze verify`.

## The AVX-512 flag

`cargo install --git` ignores `.cargo/config.toml`. Deleting the flag would have made all builds equal, so it was measured first:
the fastest of 200 samples in each of three alternating runs, on a loaded machine with IFMA.

| Microseconds | Without | With |
| --- | --- | --- |
| One Ed25519 check | 36, 41, 47 | 25, 26, 24 |
| One Ristretto multiplication | 31, 34, 32 | 17, 18, 17 |

The flag stays. No stable manifest setting can pass it to a dependency, so the documented command carries it, and a test compares the two.
