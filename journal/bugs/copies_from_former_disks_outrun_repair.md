# A spare that copied from a returned node gained nothing under load

- **Found by** the developer of repair, a model, with `tools/site/recovery.py --nodes-per-rack 1 --set repair.spare_delay=30s`.
- **Symptom.** A spare had taken over from a paused node, which then returned. Under full load the spare's missing shards fell by only 13 of 606 in 125 s.
  With the first cause fixed, its queue grew to 152 shards, and a drain's read from it timed out.
- **Causes.** Copies did not count in the disk's write rate, as rebuilt shards do, and they slow no peer down. So the spare seemed 15% slower than its set,
  and new parts skipped it. A copy that took over 5 s also left repair's window, which then started another.
- **Fix.** Rebuilt and copied shards are recorded by one function. A disk runs at most 16 copies at once.
- **Cost.** The set now slows down for that spare, as for any other refill.
- **Test.** `slow_spare_queues_few_copies_from_a_node_that_has_returned` covers the limit. The write rate has only the measurement.
