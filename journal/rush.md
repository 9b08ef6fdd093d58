# Stage times and the rush

## Measuring forwarding

| Option | Assessment |
|---|---|
| Send times in forwarded messages | Reasoning: changes the wire format for a measurement, and omits the client's request. Not built. |
| The latest transaction in each block | Reasoning: gives only the fastest path. Not built. |
| The share of transactions that miss the next block, by time before its timestamp | Chosen. It needs only receipts and headers. A backlog hides it: in the runs below its p99 is the round interval. |

## A rush of 12,000 tx/s

Release builds with `--wan`, 100,000 accounts and 100,000 items, and
`bench --rate 3000 --rush 12000:20s:60s`. One run each, on a 32-core guest at a load average of 33 to 68.

| Nodes | Offered | Without a receipt | Highest p99 of an interval | p99 within 7 s after | Highest memory | Highest upload |
|---|---|---|---|---|---|---|
| 4 | 900,000 | 0 | 14.9 s | 10 s | 211 MiB | 41 Mbit/s |
| 8 | 1,020,000 | 0 | 17.0 s | 10 s | 205 MiB | 80 Mbit/s |
| 24 | 930,000 | 0 | 17.2 s | 10 s | 164 MiB | 97 to 107 Mbit/s |

Every block was final in view 0, and no check was violated. With 8 nodes a full block held about 53,800
transactions, and up to 126,000 were without an outcome.

We expected trouble from client failover, which starts after 7 s, and from the limit of 65,536 pending
transactions. Neither lost a transaction, so nothing was changed.

15% to 18% of the receipts were failures, against about 1% before the rush. Reasoning, not measured:
the generator buys tickets for draws that close or sell out while the purchase is in the backlog.

## A bug in the report

Send times were rounded to milliseconds from a clock reading taken before the load. The first 8-node
run therefore had a last interval of two transactions, which alone would have decided the recovery
time if either had been slow. Times are now rounded from the start of the load.
