# A plan of version 1 was refused as forged

A model testing the operator's tools gave this release the `plan.json` of a version 1 coordinator, which the manual allowed. The error said that its signature did not verify.

The signature covers the encoded parameters and inputs, which gained fields in version 2. Accepting the plan would also need version 1's ceremony and genesis state, and would start a new chain with the sampling that version 2 replaced. That was not built. The error now names the cause and the remedy, and the manual states the exception. Registrations of version 1 stay valid. The test is `names_the_release_as_the_cause_of_refusing_a_plan_of_version_1`.
