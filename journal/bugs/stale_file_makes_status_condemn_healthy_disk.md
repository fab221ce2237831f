# An outdated configuration file made status condemn a healthy disk

- **Found by** a tester, a model. Script: `stale_file_makes_status_condemn_healthy_disk`.
- **Symptom.** Status advised to replace a member that its node's file lacked.
- **Cause.** A disk that its node does not report got the advice for I/O errors.
- **Fix.** It is `unconfigured`, and status says to copy the file.
- **Test.** `disk_that_its_node_does_not_know_needs_no_replacement`.
