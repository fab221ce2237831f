# `at-risk` omitted an open upload whose holder had just been emptied

- **Found by** the third operator tester, a model, once in about 700 verdicts. The simulation reproduced that symptom.
- **Symptom.** Within 1 s of a replacement, 2 open uploads with 8 holders were not listed.
- **Cause.** A disk answers the poll for changed uploads from memory, so it counted until it had noticed its loss. Status and `can-stop` also have each disk check its volume.
- **Fix.** `at-risk` uses the same function as they do.
- **Cost.** One more scan of the repair queues for each page of uploads.
- **Test.** `at_risk_lists_an_open_upload_whose_ninth_holder_has_just_been_emptied` in the simulation's `scheduled/holder_counts.rs`.
