# A validator banned its peers after a return to the previous release

## How it showed

A model testing [time polls](time-polls.md) replaced a polling node with the previous release while its queries were unread. It banned all three peers for a malformed message, and stopped following the chain.

## Cause

The peers answered without checking the wire version, and a link kept its queue for a connection with a lower one.

## Fix

The transport checks a time message's version under the lock of the queue, and drops the queue when the version falls. A check by the caller would race with the handshake.

## Cost

Such a peer also loses its other queued messages, as after a failed dial.

## Tests

`sends_no_newer_message_to_a_peer_that_returns_with_an_older_wire_version`. On real processes nobody was banned.
