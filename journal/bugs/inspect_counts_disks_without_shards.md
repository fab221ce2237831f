# `inspect` showed 12 holders for a lost master

- **Found by** a tester, a model, with `inspect_counts_disks_without_shards`.
- **Symptom.** 5 disks had lost their shards, and status said 7 live holders.
- **Cause.** It printed the recorded holders, less only the disks with another incarnation.
- **Fix.** It also omits the members that answer without the manifest or one of its shards.
- **Cost.** One read of the manifest and 12 inventories for each call.
- **Tests.** `inspection_omits_recorded_holders_without_their_shards` in `scheduled/former_disks.rs`.
