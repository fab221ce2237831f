# Scrub missed the wrong shards of an open upload

- **Found by** the tenth tester of the fixes, a model.
- **Symptom.** `scrub --wait` exited with 0 beside a part with 5 wrong shards.
- **Cause.** Fingerprints are compared per manifest, and an open upload has none.
- **Fix.** The member with shard 0 of each current part decodes it during its pass, and so does each member that has it recorded as undecodable.
  Fingerprints per part would have needed a new file and message.
- **Cost.** Scrub reads the shards of open uploads twice, and the second read does not count toward `scrub.bandwidth`.
- **Test.** `scrub_fails_until_the_undecodable_part_of_an_open_upload_is_sent_again` in `undecodable_parts.rs`.
