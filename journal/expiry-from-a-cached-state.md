# An idle client signed expired transactions

A model testing the clients paid every 13.5 s on a chain with 100 ms rounds, and each payment was `expired`. Both SDKs counted the expiry from a cached state of up to 15 s, and the default validity there is 12 s.

A cached state is now used only if its age is at most a quarter of the validity, including one that the caller chose. Adding the elapsed rounds would give too distant an expiry in a pause. With rounds of 500 ms or
more and the default validity, nothing changes; otherwise a signature may take one more read.

`known_state_is_not_used_if_its_age_consumes_the_validity` and `an idle client does not count a short validity from its cached state` show it, and so does the reproduction.
