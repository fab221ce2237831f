# Client profiles

## Problem

Five classifiers read `User-Agent`, each with its own list of names, and a client in no list often got the unsafe answer.

| Defect | Cause |
|---|---|
| One call of fsspec was applied twice, and destroyed a later master in 6 of 6 trials | aiohttp resends a request unchanged, as `attempt=1`. aiobotocore writes `botocore/` in lower case, so it was unknown, and an unknown client's equal attempt number meant a new call |
| Java's CRT client took a failed Complete for success | Every CRT client got an early 200, but that SDK discarded the error until June 2026 (aws-sdk-java-v2, issue 7068) |
| A forked Rust process got 204 for a deletion without effect | Its ids were listed as random, but its generator's state is in memory |
| obstore could not read an object with encoded metadata | Only botocore and clients without the header got ASCII back |
| Sync tools copied everything on each run | Listings had milliseconds and `Last-Modified` had none, except for two clients |

Matching without case fixes the first script, but a proxy that replaces the header brings the loss back. Three more defects of that kind
appeared while writing the table. Behind such a proxy, the CRT client's retry (`attempt=1`, signed again) was a new call. Behind a proxy that
removes the header, every client was s3cmd and got an early 200, also those that overlook its error. And the ids of the SDK for C++ were ignored,
so all its retries were applied twice.

## The table

`crates/s3/src/protocol/client.rs` has one profile for each client, and the unknown one is the safe one. A name counts only at the
start of a product, so `app/aws-sdk-java` is not that SDK. These are the sources that were read; only the clients marked * were also run.

| Client | Ids | Error after status 200 |
|---|---|---|
| botocore*, aiobotocore* | `uuid.uuid4()` | `_handle_200_error` parses the root element, and takes a parse error for a failure |
| aws-c-s3 | `aws_uuid_init` in current versions; the ids of older ones were not traced | Detected, but the host program decides. Trusted only inside botocore |
| Java v2 | A `java.util.Random`, which is enough because a JVM does not fork | `DecorateErrorFromResponseBodyUnmarshaller` |
| Go v2, and so rclone | A UUID of version 4; Go does not fork | `handle_200_error.go` |
| Go v1, and so s5cmd | None | `statusok_error.go` |
| JavaScript v3* | A UUID of version 4 | 3.1203 checks the end of the body, but 3.901 only 3,000 bytes: no early 200 |
| Kotlin, Swift | `Uuid.random()`, `UUID()` | `Handle200ErrorsInterceptor`, `AWSS3ErrorWith200StatusXMLMiddleware` |
| Ruby | `SecureRandom.uuid` | One version matches `?>\n<Error>`, which our spaces defeat: no early 200 any more |
| .NET | `Guid.NewGuid()` | Not verified: no early 200 any more |
| C++ | A thread-local Mersenne twister | Overlooked until 2022 (aws-sdk-cpp, issue 658): no early 200 any more |
| Rust | `fastrand::Rng` in the client | Measured earlier against a mock server |
| minio-go, and so mc | None | Overlooked in a copy |

The SDK for PHP detects the error too, but has no row, and now counts as unknown. No version number is parsed: a threshold for Java's CRT
client would be one more thing to get wrong. That client instead gets `100 Continue` every 10 s, which kept the CRT client of AWS CLI waiting for
80 s in the earlier measurements. The SDK for Java itself was [run later](bugs/java_sdk_does_not_retry_after_early_200.md).

s5cmd adds no name of its own, so every program on version 1 of the SDK for Go keeps the milliseconds with which s5cmd notices a replacement.
Listings of versions keep them for all clients: boto3 returns versions and delete markers in two lists, and a restore tool can merge those only by date.

## Requests that may be a repetition or a new call

A resent request and a forked process's call can be equal in every byte. Neither applying nor dropping it is safe, and only 500 is true for both.

| Option | Result |
|---|---|
| Keep the rules by attempt number and signing time, and add one for equal attempts | The CRT client behind a proxy still loses data, and so does a first attempt that is delayed within the second of its retry |
| Put the request's headers and body into the id | A node of 0.4.0 computes another id, so a retry during an upgrade is applied twice. An unsigned body is not known when the id is needed |
| Store a digest of the request in each entry | Exact for different metadata, but a new stored format with a gate |
| **Evaluate the request on a copy of the record** | Chosen. No format changes, and buckets already decided this way |

The seven rules by number and time became one: for the two SDKs that fork and number correctly, a number that is signed again is a new call.
Everything else with a logged id gets the logged answer only if a new call would get it too. A first attempt with another body is a new
call, so an ambiguous PutObject stores its body before the swap decides.

"The key is unchanged" alone was my first rule, and is wrong. Two forked processes that take a lock with `If-None-Match: *` and an empty body would
both get 200, and a second PutObject with other metadata, or a copy of a changed source, would be acknowledged and dropped.

It was also too strict. A [tester](testers/order.md) ran 8 forked pyarrow workers that each create one directory, and 11 to 17 of 96 tasks got 500: another
worker's identical marker lay between two equal ids. So a PutObject now also succeeds if the key has the size, ETag, checksum and attributes that it would store.
As a repetition it undoes nothing, because it is not applied. As a new call it loses only a later date. With versioning it would lose a version, and
the logged version may have been deleted, so that case still gets 500.

Checking that rule showed an older gap. A success without effect did not record its signing time, so a delayed deletion that was signed before it
could remove the acknowledged object. The key now takes the signing order from the copy. `delayed_deletion_undoes_no_ambiguous_put_that_has_succeeded` covers it.

**Costs.**

- The SDK for Rust gets 500 where it got the first answer: after a lost response, if the key has changed or the write was conditional.
- Forked workers of the SDK for C++ get 500 if they repeat one change of one key within a second and a different write lies between, or if one
  of the two calls lost its first attempt. Each call was applied before.
- An unknown client that really reuses an id on a key gets 500 for up to 45 minutes.
- A request without an id is still applied twice. Equal signatures cannot stand in for an id: put, delete and put again within a second is a valid history.

## Resuming a download by its date

An object that shares its second with a predecessor refuses every range with `If-Unmodified-Since`, which is how Java's transfer managers resume.
A master that replaced a placeholder within one second got 412 for good, in 3 of 3 trials. A replacement already took the next second once that had
begun, so the proposed fix of dating it so changed nothing: the whole upload fits in one second.

| Option | Why not |
|---|---|
| Answer 206, as RFC 9110 and Amazon S3 do | The download can mix two objects |
| Date the object in the future | s5cmd and mc [skip it](bugs/s5cmd_skips_overwritten_object.md) |
| Show a later date once its second has begun | [Tried in 0.3.0](bugs/if_modified_since_misses_replacement.md): the reader's clock is not the writer's |
| Store the size of the predecessor, and serve ranges beyond it | A new field, which helps only if the predecessor is smaller |
| Every write waits for its own second | One write a second for a key, while it holds a permit |
| **Only large objects wait** | Chosen: multipart uploads, objects from 5 MiB, and sharded objects that replace an empty one |

One client can therefore complete one multipart upload a second for one key. Other keys and concurrent uploads do not wait for each other, and a master takes far longer, so that stays.
`repeated_complete_finds_a_version_whose_completion_is_forgotten` took 256 s for that reason. It now makes its intermediate uploads 24 at a time, with the same number and checks.

The wait is at most 1 s, once, and only if the key was written in the current second. One client that overwrites one key with such objects in a loop
is now limited to one a second; that was not measured. Small objects, and uploads of one key that overlap, can still share a second. For those, 412 is the
only answer that cannot mix two objects, and `If-Match` works.

The first version waited with its permit. Beside 64 placeholders a second, another client's parts took 0.40 s instead of 0.07 s. A PutObject or copy now releases
the permit before the wait, since its body is stored by then. A Complete keeps its permit, which is from a separate pool in which no client gets more than 7/8.

## Tests

`tests/clients/test_profiles.py` runs boto3, fsspec, obstore and the SDK for JavaScript behind a proxy. Release 0.4.0 fails 36 of its 51 cases,
of which 8 (boto3 and JavaScript as unknown clients) would fail by the text of its 500 alone. The simulation now resends first attempts, repeats the first number as the CRT client does, and draws all three kinds of ids.

| Replaced test | Replacement | Why |
|---|---|---|
| `calls_that_share_an_id_and_a_second_are_all_applied` | `resent_request_is_never_applied_twice`, `first_attempts_that_share_an_id_and_a_signature_are_applied_once_for_each_body`, `forked_call_of_a_later_second_is_applied` | It required an identical request to be applied twice, which is the loss |
| `equal_id_is_a_repeat_only_if_attempt_number_and_signing_time_fit` | `equal_id_is_a_new_call_only_if_a_forking_sdk_has_signed_its_number_again` | The rule has changed |
| The simulation's forked call, sent at once | The same call one second later, and only after a call of one attempt | Otherwise it is ambiguous. The simulation has one id for all operations, so the cluster tests cover that case |
| `listing_has_whole_seconds_for_clients_that_truncate_the_times_of_files` | `documents_have_whole_seconds_except_for_clients_that_compare_milliseconds` | It covers more clients |
