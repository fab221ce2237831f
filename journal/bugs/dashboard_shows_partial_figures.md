# The dashboard showed partial and unknown figures as complete

**Found** in a browser by a tester, a model.

**Symptom.** It showed half the ingest after an expansion, too little past traffic after restarts, an idle repair while uploads
were restored, and 0 parts for an upload whose set lacked a quorum. It found no `s3://` URL and let U+202E reverse a key. `barrow
bench` ignored `BARROW_CONFIG`.

**Cause.** It read its configuration once, did not count the nodes in a sum, and ignored the fields for uploads, blocked repairs
and unknown parts.

**Fix.** It reloads a changed file, marks sums that lack a node, and shows `?` for unknown parts, as `admin uploads` now does.
Both escape directional characters. `barrow bench` reads the variable unless it has `--endpoints`, which may be another store's.

**Test.** Five browser tests in `test_dashboard.py` and `test_dashboard_uploads.py`, and `environment_supplies_the_configuration`.
