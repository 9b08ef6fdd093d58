# QUIC against TCP

## Problem

TCP with cubic carries little over a long, lossy link, and a node cannot choose another congestion controller without privileges. Lanes avoid that by keeping each long link thin. QUIC allows any controller and independent streams, so it might be faster still.

## The candidate

`5da8f45` replaces TCP with quinn behind the same interface, and `f6b9abc` reverts it.

- Registered keys are X25519 and cannot sign, so TLS is anonymous. The Noise handshake runs inside it, bound by the TLS exporter. A dial takes two round trips, as with TCP.
- Each priority has a stream.
- The window starts at 256 KiB, and shrinks only above 5% loss.
- The receive buffer is 208 KiB, which needs no sysctl. The one host that was checked dropped no datagram.

Votes as duplicated datagrams and a pacer for the whole node were not built. Fairness to other traffic was not measured.

## One link

A round trip of 200 ms and 1% loss, three runs of 40 s on a loaded machine. Cells are the p99 of the delay beyond propagation.

| Traffic | TCP | QUIC |
| --- | --- | --- |
| 5.7 kB every 200 ms | 262 to 276 ms | 236 to 260 ms |
| 57 kB every 200 ms | Falls behind | 316 to 331 ms |
| 250 kB every 5 s | 2.1 to 3.0 s | 405 to 415 ms |

A lone message costs 16 µs of CPU over TCP and 57 to 92 µs over QUIC. An idle connection takes 3.4 and 36 KiB.

## The whole system

200 processes of `ba2abd0` in eight regions with 1 s rounds, one run each at the same time, on different machines. The QUIC run had 4 load machines and the TCP run 8.

| Phase | TCP p99 | QUIC p99 | TCP cores | QUIC cores |
| --- | --- | --- | --- | --- |
| 3,000 tx/s | 2.26 s | 2.26 s | 0.161 | 0.179 |
| With 1% loss, from here on | 2.29 s | 2.26 s | 0.164 | 0.187 |
| 12,000 tx/s | 2.55 s | 2.66 s | 0.301 | 0.327 |
| 3,000 tx/s, 30% killed | 2.95 s | 3.25 s | 0.200 | 0.201 |

The last row favours TCP, because a killed process resets its TCP connections and is silent on QUIC.

## Decision

TCP stays. QUIC wins only on thick flows, which the lanes do not have, and otherwise costs 9 to 14% more CPU and a UDP port. It is worth another test at 30,000 tx/s with loss, which this comparison omits.
