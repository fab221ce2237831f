# Lists of short elements exceeded the memory bound

- **Found by** the fourth clients tester, a model.
- **Symptom.** 48 DeleteObjects, each with an ETag `a,a,a,...` of 4 MiB, took 2.8 GiB on one node.
- **Cause.** Each element of 2 bytes became a string of over 50. By reading, the same held for `If-Match`, `If-None-Match` and `Access-Control-Request-Headers`
  in every queued request, and DeleteObjects copied and escaped keys of megabytes.
- **Fix.** An entry of DeleteObjects has at most 2 KiB. A condition drops the tags that are too short to match, and the CORS headers stay one string.
  The other documents already limited what they retain, except that four kept their parsed tree while they waited.
  The script now shows a growth of 269 MiB.
- **Cost.** Such an entry fails the whole request, instead of only itself.
- **Tests.** `oversized_object_element_is_refused` and `pattern_retains_only_tags_that_can_match`.
