# A dismissal deleted the repeat warning

A model testing the explorer dismissed "Outcome unknown" after a relaunch, and repeated the payment without a warning. It paid 14,000 coins for 7,000.

**Cause.** The dismissal deleted the stored submission. So did that of a submission of the current chain that was past its expiry without a proven outcome.

**Fix.** Both now become `presumed_applied` and are hidden, so they count as repeats like any applied submission.

**Cost.** The repeat of such a payment needs a confirmation even if the first never executed.

**Test.** `a pending payment of the previous chain stays visible, and its repeat warns` repeats the payment after the dismissal and a reload.
