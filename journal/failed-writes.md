# A header update that fails after a prefix

Of the first 5,000 simulator schedules at commit `c6037f75`, two failed. In each, a write returned `EIO` and the node restarted without a power loss.

Both logs overwrite their header in place, on the assumption that one sector is written atomically. The simulator's failed write may store a prefix, which leaves a header with a wrong checksum.

- Seed 2000003543: a segment also had a damaged record. The scan that replaces the header stopped there, and recovery discarded the intact blocks after it.
- Seed 2000001812: two of four validators treated their safety logs as lost, and the chain halted. The first guess was the clock step in the same schedule.

Making the simulated write atomic would have hidden both. Instead:

| Log | Fix | Rejected |
| --- | --- | --- |
| Segment | The scan continues at an offset from the damaged header, if the record there has its checksum and the expected height. | Searching every offset, because a transaction can contain the bytes of a record. |
| Safety log | A header is accepted if it is exactly a prefix of the header for the whole file, followed by the rest of the header for an earlier record boundary. | Accepting any log whose records are intact, because a truncated log would then pass. |

## The long run of storage schedules

10,500 of the planned 20,000 schedules have run, from seed 2,000,000,000, at 1 to 2.5 CPU-seconds each in a release build. Of the first 7,500, at `c6037f75`, four failed: two from the header write above, and two in which a restart lowered a certified height, which `56a5b01f` fixes. The next 3,000 passed at `f381539e`. The four seeds pass there too, but that shows little, since changed roles give a seed another schedule.
