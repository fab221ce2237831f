# A large error page made a node look down

- **Found by** the reviewer of 0.5.0, a model. Script: `large_error_page_makes_node_look_down`.
- **Symptom.** After a 502 with a page of 40 MiB, status had 84 MB, or called the node down.
- **Cause.** The whole body was read, and became the error's text in the node's report.
- **Fix.** A target's response is read up to 8 MiB, and logs and reports have 2,048 characters of an error.
- **Cost.** None.
- **Tests.** `test_status_has_only_an_excerpt_of_an_error_page` in `tests/clients/test_faulty_targets.py`.
