# Transport: emulating the uplink

## Problem

All links of a node share one emulated 100 Mbit/s uplink with strict priority. Delay must be
pipelined, and the emulation must be cheap enough for 1,000 nodes on one machine.

## Options

Only the last was built. The rest is reasoning.

| Option | Result |
| --- | --- |
| One scheduler task for the node | Exact, but each frame passes through two more queues and wakes another task. |
| A shared token bucket | Every waiting link wakes at each refill, and priority needs a list of waiters. |
| One virtual clock for each priority (chosen) | One short lock for each frame, and no task. A frame advances the clocks of its own and all lower priorities. |

A reservation is never revised, so a burst of a higher priority overlaps the lower-priority frames
that are already reserved: up to one fragment for each busy link, or 79 ms for 60 links. Later
reservations repay that time. A link may reserve 10 ms ahead, because a fragment lasts 1.3 ms and
timers have a resolution of 1 ms.

Frames wait in the delay line as plaintext. Encrypting them first would fix their nonce order, and
`Control` could not overtake them.

## Measurements

Three runs of the `measure_transport` example, with a one-way delay of 10 to 11 ms:

| Measurement | Runs | Ideal |
| --- | --- | --- |
| 4 MiB `Bulk` message | 349.1, 349.3, 348.9 ms | 346 to 347 ms |
| `Control` message sent 100 ms into it | 11.1, 11.2, 10.9 ms | 10 to 11 ms |
