# One address got every other address's retries refused

A model testing the API found it. While one address repeated submissions of 1,000 transfers, all 30 retries of another got 429.

**Cause.** The rate of 250 transactions a second that a node admits at any CPU pressure was one bucket, which the flood kept
empty.

**Fix.** The filter counts what each address has charged to that bucket, and halves the counts every 8 s. An address may overdraw
the bucket by as much as it stays below the heaviest one. The total rate is unchanged, as is the behaviour with one address.

**Test.** `flooding_addresses_get_only_their_share_of_the_minimum_rate`.

**The rate above the minimum** still followed the wait of any address, so a flood held all others' retries to 250 a second. The
common rate now follows only the waits that a new address would meet. An address that waits for its own turn gets a second rate,
with the same rules, until 40 s after its last wait. Without that one, a single backend's retries would displace its own new
transactions. `flood_limits_no_retries_of_others` and `retries_of_one_address_displace_none_of_its_new_transactions` show both.
On real nodes of a busy machine, a second address retried 100 transactions every 100 ms beside the flood. Of its 150 requests, 125 got
429 before the change and 17 after it, in one run each.

**That fix missed full batches,** as a model testing it found. One address held both admission threads, and a batch of 1,000 took
over the 50 ms from which a wait for a thread counts. The first test had assumed that no such wait occurs. The pool now has a third
thread, so a flood of several addresses can take half as much CPU time again, at the clients' low priority. One turn for each address
would instead have halved the rate of a studio's backend. Two flooding addresses still hold every thread.
`submissions_of_one_client_leave_a_thread_to_another` shows the fix.

**Rejected, without a trial.** With a bucket for each address, the retries of many players would have no common bound.
