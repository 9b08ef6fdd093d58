# Guests that had left kept the lane subscriptions

A model testing faulty peers found it. 40 guests each subscribed to a lane and closed the connection at once. Later guests got no pushed batch until the node restarted.

## Cause

The mailbox returns a link change before the peer's queued frames, and the transport can also deliver a message after it reports the disconnection. The data path thus removed the guest's state first, and then created it again. A guest's ID never returns, so
nothing removed it. The guest's entries in the budgets for forwards and pulls leaked in the same way.

## Fix

The data path ignores every message of a guest that is not connected, as the replica already did, and a subscription of any such peer. Reordering the mailbox would not cover the transport's late messages.
It costs one lookup for each such message. A guest's last forward before it disconnects can be lost, and is then retried.

## Evidence

In the tester's script, a new guest got 80 pushes in 4 s both before and after the 40 guests (one run). `pushes_to_a_new_guest_after_20_others_have_subscribed_and_left` fails without the fix.
