# An operation of a later release stopped the Rust client

A model testing known limits renamed an operation in a node's responses. `account history` failed, and `events` retried the same event without end, because both decoded strictly.

An entry of a history or an event with an unknown variant now becomes `Other`, with its ID and height. Any other malformed entry still counts as the node's fault. A variant of `Operation` was rejected, since that type is also the signed format.

The tests are in `later_names.rs` of the SDK. A program that matches all variants of `AccountHistoryEntry` or `EventData` needs one more arm. `List::for_block` and `get_unverified_transaction` return a `TransactionEntry`, and still fail with the unknown name. Changing that type would break every caller, so the list has a test as a known issue.
