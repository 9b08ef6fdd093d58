# A forger escaped its ban by stating a later height

A model testing peers forwarded 200 forged heartbeats with a `check_height` of `u64::MAX`. The recipient verified all of them, and banned nobody.

**Cause.** A peer that is ahead may know a newer key, so every forgery with a later height was excused.

**Fix.** A validator's key never changes, so its forged transaction is a ban at once. For an account's, the node keeps one entry for each peer, and bans the peer if no signer's key has changed by the stated height. A height that is over two ahead may never come, so the node keeps only that height, and ignores such messages of the peer until then. Verifying the entry again at that height was rejected without a trial, because a forger can let it expire first.

**Tests.** `bans_a_peer_once_its_height_shows_no_key_change_of_the_signer`, `bans_a_peer_for_a_forged_validator_transaction_at_any_height` and `checks_one_forgery_of_a_peer_that_claims_a_distant_height`. `bans_no_peer_that_may_know_a_newer_key` used a sender whose key never changes, and so asserted the bug. It now uses the one whose key changes.

**Cost.** A node that lags by over two heights drops the entries of a correct peer that has forwarded one with a new key, until it catches up. Their entry nodes retry them.

**Open.** A forger of account transactions that states a distant height is ignored, but not banned.
