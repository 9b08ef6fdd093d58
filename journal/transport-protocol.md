# Transport: TCP with Noise IK

## Problem

A test network runs 1,000 nodes with about 60 links each on one 32-core machine. A collector briefly
has up to 2,400 inbound connections, and the network makes thousands of dials every 5 s. An idle
connection must cost a few KiB, and a small message little more than its system calls.

## Options

Only the first was built. The rest is reasoning, not measurement.

| Option | For | Against |
| --- | --- | --- |
| TCP with Noise IK (chosen) | The dialer already knows the peer's key, so one round trip authenticates both ends. We own every buffer. | Our own framing. A lost segment stalls all priorities of a link. |
| TCP with TLS 1.3 | Widely audited; session resumption | Needs a custom verifier for raw keys, and signatures as well as a key exchange. Record buffers belong to each connection. Priorities still need our framing. |
| QUIC | Prioritized streams, no stall across streams, one round trip fewer, one socket | Acknowledgments, loss recovery and timers run in user space, so a small message wakes the sender again. More state for each connection. |

## Measurements

Three runs of the `measure_transport` example, on a 32-core AMD EPYC virtual machine with a load
average of 10. CPU time is the sum of both ends.

| Measurement | Runs |
| --- | --- |
| Resident memory at each end of an idle connection | 3.1, 3.1, 3.1 KiB |
| Dial and first message | 903, 726, 645 µs |
| 100-byte message, one for each write | 15.8, 10.0, 10.5 µs |
| 100-byte message, 100 for each write | 0.9, 0.7, 0.7 µs |
| 256 KiB message | 530, 435, 410 µs |

In one separate run, 2,400 nodes dialed one collector at once, all in one process on two threads.
Every message arrived within 1.04 s.

A dial costs about as much as 70 single messages, so 10,000 dials every 5 s would need about 1.5 cores.
If that matters, reuse links across heights first. Resumption from a cached secret is the next
option: it would remove most of the four X25519 exchanges at each end. It is not built.

## Decisions within the design (reasoning)

- **Buffers belong to threads.** An 80 KiB read buffer for each connection would take 4.6 GiB for
  60,000 connection ends.
- **One task for each peer** owns the dial and all connections, so their races are sequential code.
- **Key confirmation.** The first IK message can be replayed. A timestamp in it would depend on
  clocks across restarts; a 16-byte third message does not, and delays none of the initiator's data.
- **Simultaneous dials close the losing connection gracefully.** Refusing one dial during the handshake
  would keep the order of messages, but it fails when only that direction is reachable. A counter
  added temporarily showed 101 to 106 of the 132 connection ends in the convergence test applying
  the rule.
- **Pings only when needed.** Keepalives on the thousands of short-lived links would outnumber their
  messages.
- **Exhausted reassembly memory drops the message.** Waiting could deadlock, and would delay `Control`
  frames. Peers that hold incomplete messages can still exhaust one priority's budget (32 peers for
  `Bulk`); messages of up to 16 KiB are unaffected.
