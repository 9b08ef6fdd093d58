# The formats of version 4

Version 4 has to hold record versions, channels, confirmed time and weights, and later assets, offers, prize tables, grants, private ranks and participation. Stored blocks must keep their IDs and roots, and a plain purchase must not grow.

| Format | Decision | Reason |
| --- | --- | --- |
| Transaction | Format 2, with appended extensions and operations | A plain purchase keeps its bytes. A third format with an authenticator tag would add a byte to each, and passkeys can derive an Ed25519 key. |
| Receipt | Appended variants of `Failure` and `Created` | A leaf ends where its last present field does. |
| Header | Unchanged, except for [weights](weights.md) | A rank's ticket depends on the view, so it belongs in the proposal. A participation certificate can be an entry of the body. |
| State summary | An extension with the confirmed time and a list of roots | See below. |

## Roots by kind

A client must verify a summary with trees that it does not know. Named fields cannot do that. A positional list can, but each unused tree would add about 100 bytes of JSON to every receipt response. The list therefore holds a kind with each root, and omits empty trees. It has at most 24 entries, which keeps a summary a fixed-size value that is copied without allocation.

## Two binary forms in one list

The key log, which is part of the state, holds certified summaries of earlier versions beside new ones. Postcard has no optional trailing field, and a version in each enclosing record would have needed second decoders for snapshots, certificate files and the index. A new summary instead has 32 bytes of `0xff` where an old one has its membership hash. The first choice was zeros, which fixtures use as a placeholder for that hash.

## The version enum

Version 3 was 30 comparisons with a number. Rules are now selected by named predicates of `ProtocolVersion`. Headers and signals keep a plain number, because a node must decode and report a version that it cannot execute.
