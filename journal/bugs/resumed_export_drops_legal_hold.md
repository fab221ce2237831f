# A resumed export lacked the legal hold and the tags

- **Found by** a tester, a model, with `resumed_export_drops_legal_hold.py`.
- **Symptom.** An export from outdated records was interrupted, and repeated with complete ones. The copy had the
  outdated attributes, and its index entry claimed complete records, so no later export corrected it.
- **Cause.** The export continued the open upload, which had the attributes of its creation. It updated the attributes
  only of a copy that existed before the call.
- **Fix.** Every export reads its copy and updates the attributes that differ, before it writes the index entry. That
  also repairs the mutation `export_omits_lock`, which was therefore removed.
- **Cost.** One register read for each exported version.
- **Test.** `export_that_continues_the_upload_of_another_sets_its_own_legal_hold` in
  `crates/barrow/tests/cluster/salvage_export.rs`.
