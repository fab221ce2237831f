# A remote that repeated a page of parts exhausted memory

- **Found by** the reviewer of 0.5.0, a model. Script: `repeated_part_page_exhausts_memory`.
- **Symptom.** A node grew by 1 GiB in 20 s.
- **Cause.** ListParts was repeated for as long as the page was truncated.
- **Fix.** Each page must end after its marker, and an upload has at most 10,000 parts. No marker of
  ListObjectVersions may repeat either.
- **Cost.** None.
- **Tests.** `test_endless_list_of_parts_fails_the_attempt` in `tests/clients/test_faulty_targets.py`.
