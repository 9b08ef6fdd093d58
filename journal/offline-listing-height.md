# An offline signer trusted the expiry of another party's listing

A model testing the clients prepared a listing whose only signer was the owner, with the sequence number of a height just below its expiry. Offline, `transaction sign` signed it, and it applied after a final cancellation.

The check assumed that a file with one signer was that signer's own, and bounded the height by the expiry. But whoever writes the file chooses both. Protocol version 3 fails such a listing only until its height
arrives. The TypeScript signer had the same bound in a process without a client.

Nothing in the file can bound the height, so both now refuse a listing without a node, a client or a stated height. `sign` takes that as `--height`. The cost is that option for every offline listing.

`signs_a_listing_offline_only_up_to_a_stated_height` and a case of `a seller does not sign a sale that no cancellation could revoke` show it. The reproduction is refused on a chain of version 2.
