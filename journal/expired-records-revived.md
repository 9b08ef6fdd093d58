# Expired listings, offers and grants applied again

A model testing known limits stepped a network's clocks an hour ahead. The ledger refused a listing and an offer with `expiry_time_passed`, and a grant as invalid. After the correction, all three applied.

**Cause.** Expiry followed the timestamp, which can fall, but its failure read as final.

**Fix.** `ExpiryStatus` has a third value, for a record that the timestamp has ended and the confirmed time has not. Version 5 fails its sale with `sales_suspended`, which released clients know from draws. Nodes, both prechecks and the explorer no longer call such a record expired or ended. A scoped key stays a no-op, since a failure would spend its budget.

| Option | Verdict |
| --- | --- |
| Expire by the highest timestamp so far | One clock step would end every record. |
| Expire by the confirmed time alone | After a pause, expired offers would sell for an hour. |
| Final by the closing time | That lags in every congested block, and no client can prove it. |

The records thus still apply after the correction, and the tester's script still reports that. A pause and a clock step look the same, so no rule can end them in one case only.

**Tests.** `records_are_only_suspended_until_a_timestamp_falls`, `expiry_is_final_from_the_block_whose_confirmed_time_reaches_it`, `grant_has_ended_only_once_its_expiry_is_confirmed`.

**Cost.** After a pause, an expired record is called suspended for up to an hour. Lists omit it meanwhile, and a node refuses its key with the code `invalid_signature`, whose message alone tells the difference.
