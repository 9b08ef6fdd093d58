# One large event stopped all submissions

A model testing under load found it. A draw with 12,000 winners settled while 2,000 streams were open on 100 Mbit/s. The node
refused purchases for 88 s, and kept closing streams.

**Cause.** Each stream's copy waited in the queue whose delay refuses submissions. Each was also charged to the budget of unsent
bytes, although all share one page in memory.

**Fix.** Events pass a gate that lets 100 ms of them into that queue. Events of up to 1 KiB, such as beacons, have a second gate.
A cached page is charged once, to a budget of its own, until its last stream drops it. Older pages are still charged to each
stream.

**Tests.** `large_event_for_all_streams_delays_no_response_and_no_short_event` and
`charges_a_cached_page_once_until_its_last_stream_drops_it`.

**Cost.** Up to 64 MiB of further memory. On a saturated uplink, all streams together get a smaller share than before.

**Rejected, without a trial.** Charging a page to its first stream loses the charge when that stream closes.
