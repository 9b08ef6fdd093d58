# The diagnosis blames running validators

A model testing the operator's tools found both on 13 processes. They are open, with no attempt and no test.

- One validator stops in a pause, and another returns and completes a prepare certificate. The others have voted skip, but `find_open_step` returns `Commit`, so the diagnosis reports 8 missing instead of 1.
- Restarted validators wait for the beacon and hold no votes. An observer's `Query::sort_answers` takes them for collectors that have heard from nobody, and reports `prepare` with all absent.
