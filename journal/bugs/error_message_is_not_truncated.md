# Error messages and log lines repeated up to 24 MB of a request

**Found by** the stress tester, a model.

**Symptom.** A `PartNumber` of 4 MB gave a response and a log line of 24 MB. With an unread log, 226 such requests took 5.4 GiB.

**Cause.** The messages used `{text:.100?}`, but `Debug` for `str` ignores the precision. The log's queue is bounded in lines.

**Fix.** The constructor of every error keeps only the first and last 2 KiB of its message. The log does the same for the method and the path.

**Test.** `error_and_log_line_quote_only_the_ends_of_a_long_value`.
