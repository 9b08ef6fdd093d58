# Concurrent listings shared an ID

A model testing the clients ran 8 processes of one group at once, ten times. Each group paid, minted and listed. All 80 commands
reported `applied`, but there were 53 IDs and 53 payments.

A body with a listing had no salt, because its sequence number was taken to be unique. That number is a height plus the milliseconds since
its block, and processes that wait for the same state certificate sign in the same millisecond.

Every body now has a salt, which makes a listing up to 7 bytes longer. `listings_with_one_sequence_number_have_distinct_ids` fails without
it. The same run on real nodes then gave 80 IDs and 80 payments.
