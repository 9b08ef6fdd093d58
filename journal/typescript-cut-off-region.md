# A region that was cut off hid receipts from the TypeScript SDK

A model testing the clients cut the nearest region off from the others, under 400 concurrent sends. Up to 21 applied payments ended as `unknown` after 60 s.

Once 256 redundant attempts were running, a distant attempt skipped its poll because a near one covered it. A poll's answer was also never checked for its height, so the stale nodes left only one at each doubling timeout.

A near poll no longer replaces a distant one, and a poll without an outcome fails if it is two blocks below the height that was verified when it began. The height at its end would detect that sooner, but a busy event loop would then blame correct nodes. Two tests in `resend` show both rules. A late send holds one more long poll.
