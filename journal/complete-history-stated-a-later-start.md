# A complete history stated a later start

**Found by** a model testing the proxies.

**Symptom.** Behind a proxy with an archive, `account history` stated a `first_height` above 1 in 4 of 8 runs, although it listed every entry.

**Cause.** A shorter index served the page, and the archive had no entries below it. Both SDKs discarded every answer without entries, and with it the archive's range.

**Fix.** Such an answer lowers `first_height` if it comes from the proxy that served the page, and covers the heights up to that page's. This adds no trust, since that URL could have stated the range in its first answer.

**Rejected.** Accepting it from other URLs lets a faulty node make a truncated history look complete, which tests of both SDKs forbid. With direct endpoints, the stated range is therefore still true but can be shorter than necessary.

**Cost.** No further request.

**Tests.** `history_states_the_range_of_an_archive_behind_the_same_url`, and `a proxy states the range of its archive` in `history-list.test.ts`.
