# The checkpoint URL during a pause

## Problem

Models testing consensus and storage configured `/v1/checkpoint` as the manual says, on a chain older than its evidence period. After 15 s of any pause every node answered
503 `not_synced`, so a needed validator with an empty data directory got no root of trust, and the pause never ended. No test saw it, because the devnet appended `?allow_stale=true`
to its URLs.

## Fix

The route serves an unexpired checkpoint whether or not the node is synced, and the devnet uses the plain URL. Two cases still get 503:

- The checkpoint has expired, and the request lacks `allow_stale`. Otherwise `dervanta checkpoint --trust-endpoint` would print a useless checkpoint without a warning.
- The node has not matched its chain with its own checkpoints, even with `allow_stale`. Its tip may be forged, and the URL would pass the forgery on. `not_synced` had hidden that
  case by accident, so simply dropping the check would have been unsafe.

A node or Rust client that gets 503 repeats the request with `allow_stale=true`. That reveals [an expired checkpoint](expired-tip.md), and also works with a URL of the previous release.

## Cost

The first URL to answer may be a lagging node, so a reader can start from an older checkpoint and need a longer key path.

## Evidence

`serves_an_unexpired_checkpoint_without_being_synced`, and every devnet test that uses a checkpoint URL. The consensus tester's script ran once, and the chain resumed.
