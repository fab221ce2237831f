# A wrong shard that was not discarded at once was forgotten

- **Found by** CI, once under load: `wrong_shard_is_kept_until_no_stripe_depends_on_its_correct_blocks` timed out.
- **Cause,** by reading, because that run left no state. A diagnosis keeps a wrong shard while other stripes need its correct blocks. Only a rebuild that decoded its wrong
  block tried again, and a hedge can avoid that block. A failed call to the disk was not repeated either. Status then counted the shard until the next scrub.
- **Fix.** The node repeats such a diagnosis up to 7 times, over about an hour. After its restart, only scrub or a read finds the shard again.
- **Test.** `wrong_shard_that_its_diagnosis_could_not_discard_is_repaired_later` in the simulation's `scheduled/undecodable_parts.rs`, for the failed call.
