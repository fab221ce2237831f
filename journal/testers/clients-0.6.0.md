# Test of the clients and connectors, commit f655f211

A report by a model. The scripts of its finds are in `tests/cases`.


Worst first: 7, 4, 1, 2, 5, 3, 6.

## 1. Medium: one dead node fails a long Complete or copy of the SDK for Java, without a retry

- **Promise:** X4, O10 ("masters survive three dead nodes behind it"); docs/clients.md gives this SDK the early 200.
- **Trigger:** SDK 2.57.12 at its defaults. Its node is killed 27 s into a Complete or CopyObject, and new connections go to another node. E6 admits Completes of up to 30 s.
- **Expected:** a retry, and the object. **Got:** `Could not parse XML response. (SDK Attempt Count: 1)`, and the key is 404. The Apache, Netty and multipart clients all do so in a copy.
- **Control:** the same kill after 20 s, before the early 200, is retried and succeeds.
- **Cause:** crates/s3/src/protocol/client.rs:122 gives `aws-sdk-java` the early 200 (operations/keep_alive.rs:92). The SDK detects an `<Error>` there, but wraps a broken body in an `XMLStreamException`, which it does not retry. The defect is the client's; Barrow's profile exposes it. Version 1 does not retry the `SlowDown` in the early 200 of a copy either (seen once).
- **Fix (not tried):** no early 200 for Java, but `100 Continue` every 10 s, as its CRT client gets.
- **How often:** 3 of 3 (2 copies, 1 Complete); both controls pass.
- **Script:** java_sdk_does_not_retry_after_early_200.py [--complete]

## 2. Medium to low: version 1 of the SDK for Java cannot reuse an object's metadata

- **Promise:** X2 and "Differences from Amazon S3", which omits it; docs/clients.md lists the SDK for Java.
- **Trigger:** no fault. The usual way to change one metadata entry: `getObjectMetadata().clone()`, `addUserMetadata`, `copyObject(withNewObjectMetadata)`. Or `putObject(bucket, key, source.getObjectContent(), source.getObjectMetadata())`.
- **Expected:** success. **Got:** `Unable to execute HTTP request: null`, caused by `Content-Length header already present`, in every call.
- **Controls:** a relay that only capitalizes `Content-Length`, and MinIO. Both calls succeed.
- **Cause:** crates/s3/src/http_server.rs:157 leaves hyper's header names in lower case. The SDK keeps the spelling, and its filter for that request header is case-sensitive.
- **Fix:** spell the standard headers as S3 does (`Content-Length`, `ETag`, `Content-Type`, `Last-Modified`), and keep `x-amz-*` in lower case. `title_case_headers` alone would change the names of user metadata in boto3 and Java.
- **How often:** 2 of 2.
- **Script:** java_sdk_cannot_reuse_metadata.py

## 3. Low: a retention until the largest date is never replicated to its end

- **Promise:** P1, P2.
- **Trigger:** PutObjectRetention with Python's `datetime.max` (or .NET's `DateTime.MaxValue`, sent by hand), as "for ever".
- **Expected:** `COMPLETED`. **Got:** `PENDING` with "differs in its retention", although the remote has the copy and its lock. Status stays failing, and with COMPLIANCE nobody can correct the date or delete the version.
- **Control:** a date 1 ms earlier.
- **Cause:** crates/s3/src/protocol/time.rs:42 rounds up into the year 10000, and formatting saturates at 9999 (signature/src/signer.rs:24). So `ends_earlier` (delivery/src/replication/verification.rs:126) is always true.
- **Fix:** clamp the deadline to 9999-12-31T23:59:59.999Z, also when comparing stored ones.
- **How often:** 2 of 2.
- **Script:** maximum_retention_is_never_replicated.py

## 4. High: no master is replicated to a Barrow behind nginx

- **Promise:** P1. docs/replication.md admits a proxy that does not buffer bodies, and configuration.md a load balancer.
- **Trigger:** no fault. nginx 1.22 ends TLS for the remote, with `proxy_request_buffering off` and HTTP/1.1.
- **Expected:** three copies. **Got:** the rule is accepted and 1 MiB - 1 is `COMPLETED`, but 1 MiB and a multipart master stay `PENDING` for good. Status says `SignatureDoesNotMatch ... Check the secret key`. boto3 uploads the same files through that nginx. Making nginx forward `Expect` is no way out: it hangs on the remote's `100 Continue`.
- **Control:** nginx forwards the header, and a relay drops the interim response. All three are copied.
- **Cause:** crates/client/src/signing.rs:101 adds `expect` before signing, for bodies from 1 MiB (s3/src/outbound/remote.rs:112). nginx answers that header itself and removes it. The AWS SDKs never sign it.
- **Fix:** insert the header after the signature.
- **How often:** 2 of 2.
- **Script:** remote_behind_nginx_gets_no_master.py

## 5. Medium to low: a delete marker is silently dropped if the remote's proxy answers 404

- **Promise:** P1 ("never gives up"), P2, P4.
- **Trigger:** a client deletes a key while the remote's reverse proxy answers 404 to everything for 3 s, as some do while a backend has no route.
- **Expected:** the marker arrives afterwards. **Got:** it counts as verified, status exits with 0, and the withdrawn master stays current at the remote. Only `compare` shows it.
- **Control:** the proxy answers 503.
- **Cause:** crates/delivery/src/replication/object.rs:63 takes a HEAD's 404 (s3/src/outbound/remote.rs:153) for "needs no marker", and calls `check_versioning` only in the other branch.
- **Fix:** call `check_versioning` in both branches, or confirm the absence with a listing.
- **How often:** 2 of 2.
- **Script:** marker_is_dropped_after_proxy_404.py

## 6. Low (manual): the retry of Debian's SDK for Ruby undoes a later write

- **Promise:** C3. docs/clients.md lists the ids of the SDK for Ruby as "Unique", without a version.
- **Trigger:** aws-sdk-core 3.168.1 of Debian 12 loses the response of a PutObject or CopyObject, and another client writes the key.
- **Got:** the older body replaces the acknowledged one. That version sends no `amz-sdk-invocation-id` to S3, so this is exception E9 for a client that the manual says is safe.
- **Control:** the program adds `Aws::Plugins::InvocationId`.
- **Fix:** name the plugin or the first version with it in clients.md (crates/s3/src/protocol/client.rs:111 needs no change).
- **How often:** 2 of 2.
- **Script:** ruby_sdk_retry_undoes_later_write.py

## 7. High: replication collapses on a narrow link, although nothing has failed

- **Promise:** P1 ("every selected version is copied"). The manual names no minimum speed, and advises only to raise `transfers_per_node`.
- **Trigger:** no fault, defaults at both sites, the generated HAProxy. Two masters of 64 parts cross a link of 40 Mbit/s (`tc`). It takes more parts in flight than the remote has permits, at under 128 KiB/s each. By calculation, two sites of 48 nodes meet that below about 1.6 Gbit/s, with 17 masters pending.
- **Expected:** 640 MiB in about 135 s. **Got:** the link is saturated, but after 257 s and 1,227 MiB on the wire the remote has 5 MiB, unchanged since second 30. Both masters stay `PENDING`.
- **Control:** `transfers_per_node = 8` finishes in 136 s with 644 MiB on the wire.
- **Cause:** the remote evicts each slow body with `RequestTimeout` (crates/s3/src/rate_monitor.rs:90), because the sender's other parts wait for its permit. The sender shrinks its window only for `SlowDown` (delivery/src/replication/multipart.rs:162, s3/src/outbound/remote.rs:455), counts this as a failed node, and starts each attempt with 96 parts again (multipart.rs:146).
- **Fix:** treat `RequestTimeout` and the client's own timeout as throttling, and keep the window for each remote across keys and attempts. Or start with a small window.
- **How often:** 2 of 2, with over 3,000 `RequestTimeout` in the remote's logs. With about 300 KiB/s for each of 32 permits, the copy finishes.
- **Script:** narrow_link_stops_replication.py (5 minutes)

## What passed

- **Java 2.57 (Apache, Netty, multipart, CRT), Java 1.12 and Ruby, over HTTP and TLS:** uploads, streams, copies, downloads, checksums, unusual keys and paged listings. Also Hadoop's S3A 3.3.6, and over HTTP fog-aws and the bucket settings of Java 1.
- **Those clients under faults, one run each:** a full queue, copies of 30 to 50 s, a killed gateway, and a lost quorum. No client reported a false success. A lost response undoes nothing with any Java client.
- **`compare_with_model.py`:** 8,259 sequential calls on 2 sets, with 35 deletions and creations of the bucket and a node that is killed and restarted. It covers versioning, suspension, legal holds, conditions, copies, multipart and listings. No mismatch. It has no lifecycle rules and no retention.
- **`replicate_across_bucket_generations.py`:** about 1,250 changes, with 12 recreations of the source's or the remote's bucket and link outages. No mismatch.
- **Replication with TLS:** 143 keys with unusual names, headers, tags, checksums and parts (only find 3 differed). Six combinations of TLS 1.2 or 1.3, key type and cipher, with an intermediate certificate, each after a new CA by SIGHUP.

## Seen, but not counted

- Java's multipart client hangs in about half of its downloads of an empty object. It also does so on MinIO, less often.
- Java's CRT client cannot upload a large file with `ifMatch`: it sends that header with Create, which gets the documented 501.
- Java 1 got `SignatureDoesNotMatch` for user metadata with `é` and two spaces. It is probably the client's encoding; there was no control.

## Not tested, and leads

- **.NET was not run.** I found no package with its SDK. Nor was a current SDK for Ruby. Both may react to the second checksum of a composite object as JavaScript does.
- By reading, the waiting events of a deleted bucket are kept, but dropped at their next failure once it is created again without rules (delivery/src/events.rs, `is_webhook_unused`).
- Find 7 probably also hits PutObjects from 1 MiB, and takes the permits of the remote's own clients.
- By reading, suspending the remote's versioning during a multipart copy leaves a `null` copy, which blocks the key until it is deleted. Status names that.
- Ruby's read timeout is 60 s and the first `100 Continue` comes after 120 s, so a longer copy should never finish at its defaults. The manual warns in general terms.
- The leads of record.md were not run. The abandoned copy seems to fall under E9, and the late DELETE needs a presigned or same-second request. Those about moves were not examined. Lifecycle was only read.
