# Version 1 of the SDK for Java could not send an object's metadata again

- **Script.** `java_sdk_cannot_reuse_metadata`
- **Found by** the tester of the clients, a model.
- **Cause.** The SDK recognizes `Content-Length` and other standard headers only in that spelling, and Barrow's names are in lower case.
- **Fix.** That SDK gets the spellings of Amazon S3. hyper's `title_case_headers` would also change the names of user metadata. Its map of spellings is private, so the node lets hyper
  parse one constant request, and reuses the map of that. Other clients do not pay for the copy.
- **Test.** `version_1_of_the_sdk_for_java_gets_the_header_names_of_amazon_s3`.
