# One address got every other address's retries refused

A model testing the API found it. While one address repeated submissions of 1,000 transfers, all 30 retries of another got 429.

**Cause.** The rate of 250 transactions a second that a node admits at any CPU pressure was one bucket, which the flood kept
empty.

**Fix.** The filter counts what each address has charged to that bucket, and halves the counts every 8 s. An address may overdraw
the bucket by as much as it stays below the heaviest one. The total rate is unchanged, as is the behaviour with one address.

**Test.** `flooding_addresses_get_only_their_share_of_the_minimum_rate`.

**Limit.** The rate of retries above the minimum still follows the wait of any address. A flood can therefore hold all others'
retries to the minimum rate.

**Rejected, without a trial.** With a bucket for each address, the retries of many players would have no common bound.
