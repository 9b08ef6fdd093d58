# A rebuilt index omitted the prizes of version 1

Two models, testing the API and the operator's procedures, rebuilt an archive's index on an upgraded chain. It lacked a prize that another archive listed, and still reported `first_height` 1.

Results of version 1 have no draw records, so the index read them from the node's current ledger. Version 2 drops finished draws from the state, and the index then only logged a warning.

The replay now takes each settled draw from its own state of version 1, which keeps every draw. It converts that one record, since converting the ledger takes linear time. An index that was rebuilt with the omission does not detect it, and must be deleted once.

The test is `replay_reports_the_settled_draws_of_version_1`. On a real chain from the release of version 1, both archives then listed the prize (one run).
