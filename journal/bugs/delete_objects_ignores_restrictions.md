# DeleteObjects ignores an empty version id and `If-Match`

- **Found by** the versions tester, a model.
- **Symptom.** Both deleted the current object of a bucket without versioning. The client tester also saw a control character of an invalid id make the response invalid XML.
- **Cause.** An empty element counted as absent, and the operation had no list of unsupported headers.
- **Fix.** The entry gets `InvalidArgument`, and the headers 501. An id that XML cannot represent is not repeated.
- **Cost.** A program that sent an empty id for the current object must omit it. Amazon S3 refuses that id too.
- **Tests.** `invalid_version_id_or_a_conditional_header_deletes_nothing`. It failed before the fix, and the tester's script now passes.
