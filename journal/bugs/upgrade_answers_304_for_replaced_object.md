# During an upgrade, old nodes answered 304 and 206 for a replaced object

- **Found by** a tester of the fixes, a model.
- **Symptom.** An upgraded node replaced an object within a second. With the first object's date, the other nodes answered 304 to `If-Modified-Since` and 206 to `If-Range`.
- **Cause.** [A replacement could share its predecessor's second](s5cmd_skips_overwritten_object.md) at any write version, but only the new program recognizes such a date.
- **Fix.** Below write version 4, dates follow the rule of 0.3.0: the next second, at most 5 s ahead, and objects at that limit show the second before.
  The gateway delays its reply until the date, so that s5cmd and mc skip no acknowledged object. Waiting before the publication would limit a key to one write a second.
- **Cost.** Only below version 4: a quick replacement takes up to 1 s longer, or 5 s with concurrent writers, and readers see a future date meanwhile.
  Nodes that are not upgraded still date their own writes by their release's rule.
- **Tests.** `date_of_a_replaced_object_validates_nothing_during_an_upgrade` in `s3_api/dates.rs`, and `replacement_has_a_later_second_than_every_visible_date_during_an_upgrade`.
