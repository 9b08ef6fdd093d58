# Every dial resolved its name again

A model reviewing the code for 10,000 validators read that each dial started a thread for `getaddrinfo`, and waited up to 1 s for it. A standby producer starts 80 dials at once.

A first attempt now takes the last addresses of the name, and refreshes them in the background once they are 5 minutes old. After a failed dial, and for a test of dialability, the node looks the name up as before. A validator that has changed its DNS record thus costs each peer one failed dial.

`repeats_a_recent_lookup_only_for_a_caller_that_refuses_the_cache` shows it.
