# Removed tags stayed at a remote that does not count them

- **Found by** the reviewer of 0.5.0, a model. Script: `removed_tags_stay_at_remote`.
- **Symptom.** The version was `COMPLETED` and `compare` exited with 0, but the copy kept its tags.
- **Cause.** The tags were read only if HeadObject had `x-amz-tagging-count`, which is optional.
- **Fix.** A change of tags, a repair and `compare` always read them.
- **Cost.** One more request for each copy that `compare` reads.
- **Tests.** `one_way_keeps_its_promises` in the model of replication, whose remotes show no count.
