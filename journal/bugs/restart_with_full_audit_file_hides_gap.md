# A restart with a full audit file lost lines without a trace

**Found by** the clients tester, a model.

**Symptom.** A node restarted while the file system of `s3.audit_file` was full. The waiting lines were lost without an `AuditGap`, and the
next line was appended to half of an earlier one.

**Cause.** The count of lost lines and the offset within a line existed only in memory.

**Fix.** A marker file beside the log is set at the start, and cleared after the last flush. A start that finds it set writes an `AuditGap`
without a count, so crashes get one too. The marker's state is its length, which needs no free block. Each batch first ends an incomplete line.

If the node cannot create the marker, it logs a warning and runs without one. Standard error has no marker.

**Test.** `restart_with_a_full_file_records_a_gap_after_the_torn_line`.
