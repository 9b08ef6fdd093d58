# A forgery with a distant height excused the later ones

A model reviewing [the ban of forgers](forged-forward-with-a-later-height.md) found this by reading, and showed it in the lanes' simulated network. It was not shown on real processes, and no release has that ban.

**Cause.** A node keeps one record for each suspect, and replaced it only for a lower `check_height`. The record of a distant height has no entry, and leads to no ban. A peer could state a height three above the tip, and one block later forward any number of forgeries with that same height. All were verified, and none was kept.

**Fix.** A record with an entry replaces any record without one.

**Test.** `bans_a_forger_whose_earlier_forgery_had_a_distant_height` fails without the fix.

**Cost.** None. The verdict on the kept entry is the same as for a peer without an earlier record.
