# A draw that was closed at a relaunch had no proof

A model testing as an operator relaunched a chain whose last block had closed a draw. `draw export` exited 5 for ever, with "the response has no beacon proof".

**Cause.** The beacon of height 1 decides such a draw. Its inputs are in the genesis header, so no history entry proves them, but the file required one.

**Fix.** `anchor.beacon` is `null` at height 1, in both SDKs, and for [a beacon of the previous chain](relaunch-keeps-winners.md). A proof there is rejected instead of ignored, because its timestamp would pass as the closing time.

**Cost.** The Rust field is now an `Option`. Released verifiers cannot read such a file, which has no closing time.

**Tests.** `exports_a_draw_that_was_closed_at_a_relaunch`, and two variants of the shared vectors. The finder's script exports the draw. In a copy of it, TypeScript exported a player's proof, which both SDKs verified.
