# A backdated block sold tickets after a pause

## How it showed

A model testing finality stopped seven validators across a draw's close. One returned with a slow clock. Its block, dated 27 s before the close, became final about 100 s after it, and a late buyer won a draw that should have been refunded.

## Cause

A backdated proposal was only ordered after the current ones. Restarted validators sign notarization shares at once, but propose only after their fallback, so it had no competitor.

## Fix

A member signs no fresh proposal that is older than a whole view plus twice the clock tolerance: 11 s by default, and up to 29 s in late views. A correct proposal cannot be that old, because members stop signing when the view times out. A notarization fixes the block's content, so blocks that are repeated or carried over need no limit.

The report suggested refusing backdated proposals in view 0, or until the member may propose. Both leave the same opening in any view whose correct proposers are down.

## Cost

A proposer whose clock is over 11 s behind the group no longer gets a block. Before, validators whose clocks were far apart could agree on the slowest proposer's block; now a chain pauses if neither side has a quorum and the group's threshold. Such clocks were already outside the assumptions.

## Tests

`proposal_that_is_older_than_a_view_gets_no_share_without_a_competitor` fails without the limit. The original case ran once, and the draw was refunded. It depends on chance, so that run alone shows little.
