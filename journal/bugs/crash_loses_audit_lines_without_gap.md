# A crash lost audit lines without an `AuditGap`

- **Script.** `crash_loses_audit_lines_without_gap`
- **Found by** the tester of studio administration, a model.
- **Symptom.** With the default destination, a node that was killed after 20 deletions lost 19 or 20 lines, and nothing marked that.
- **Cause.** Lines wait up to 100 ms in the process, and the marker that reveals a crash existed only beside `s3.audit_file`.
- **Fix.** For any other destination, the marker is in the state directory. A node that cannot write its marker reports a gap at every start, because it cannot know.
- **Cost.** Two fsyncs at a start.
- **Test.** `crash_leaves_a_gap_in_the_default_destination_and_a_stop_leaves_none`.
