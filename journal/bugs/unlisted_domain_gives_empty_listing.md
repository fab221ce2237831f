# A listing through an unknown domain looked empty

- **Found by** the clients tester, a model.
- **Symptom.** boto3 with virtual-host addressing listed no key if the domain was not in `s3.domains`.
- **Cause.** The request was taken for ListBuckets, whose response a client reads as an empty listing.
- **Fix.** ListBuckets refuses the parameters that only a listing of objects has. The tester of this fix, a model, found that `max-keys` is not among them: WinSCP's source sends it with ListBuckets. A ListObjects without any of them is the same request as ListBuckets, and cannot be refused.
- **Tests.** `s3_api/listing_arguments.rs`.
