# The advice after a resend named the wrong chain

After a relaunch, a model testing the clients resent the bare bytes of a transfer that the old chain had executed. The timeout advised `resend NEW_CHAIN_ID:HEX`, and that exited with 7, "safe to repeat".

**Cause.** The advice always had the connected chain's ID, and a stated ID skips the check of the signature.

**Fix.** Bytes without a chain ID are advised without one, and their `chain_id` is null. `timeout_of_a_resend_attributes_no_chain_to_bytes_without_one` shows it, and the finder's script now ends with the warning about another chain.
