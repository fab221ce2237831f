# A client's text forged a line of the audit log

- **Script.** `client_text_forges_audit_line`
- **Found by** the tester of studio administration, a model.
- **Symptom.** A line feed and a JSON object in an ARN or an object's key became a line that the manual's filter selected as an audit record.
- **Cause.** By default both logs share standard error, and the text log printed `%` fields and messages without escaping.
- **Fix.** The text log's formatter escapes control characters and line separators in all fields of events and spans. It also cuts each at 16 KiB, because the systemd journal would start a new line at 48 KiB.
- **Cost.** Field names are no longer in italics on a terminal.
- **Test.** `text_of_a_client_starts_no_line_in_the_log_of_a_node`.
