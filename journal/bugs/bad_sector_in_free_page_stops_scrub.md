# A bad sector in a free database page stopped scrub

- **Found by** the disks tester, a model.
- **Symptom.** Scrub stayed at 0% while status exited with 0, so a corrupt shard was never found.
- **Cause.** The database's verification preceded all shards and failed each time, because its reopening never touched the free page. Status ignored scrub.
- **Fix.** An opening overwrites confirmed bad sectors with zeros. A pass continues after a failed file, and repeats the root files at its end. A failing or stuck scrub makes its disk unchecked.
- **Tests.** `bad_sector_in_a_free_page_loses_no_register` in `disk/src/tests/root_files.rs`.
