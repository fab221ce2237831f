# Three sites duplicated a master

- **Found by** a tester of replication, a model. Script: `three_sites_duplicate_master`.
- **Symptom.** The third site had every multipart master twice, under compliance retention.
- **Cause.** Two sites uploaded it, and Complete had no condition.
- **Fix.** The worker searches again after the parts, and Complete names the current version that it expects. The loser aborts its upload.
- **Cost.** One more HeadObject for each multipart copy. Both sites still send the parts.
- **Tests.** `test_master_that_two_sites_send_arrives_once` in `tests/clients/test_several_sites.py`.
