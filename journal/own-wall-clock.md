# The uses of a node's own wall clock

## Problem

The manual said that only TLS uses a node's own clock. Testers found the audit log and replication using it too. So every call of
`SystemTime::now` and `Environment::get_timestamp` in a node was reviewed, by reading.

| Use | Clock | Reason |
|---|---|---|
| Dates of objects, parts, buckets and created keys; retention and lifecycle | The set's median, and its counted time | |
| Signatures of clients, the `Date` header, audit lines | The peers' median | It needs no quorum |
| `ReadClock`, `ReadAgreedTime` | Own | It is this node's contribution to those medians |
| The age of a clock reading or of a request | The greater of the own and the monotonic clock | The monotonic clock stops during a suspension. An error only causes a new reading or a 503 |
| The start of the internal upload of a PutObject or a delete marker | Own | The publication replaces it with the set's time |
| The duration of an upload, by which Complete scales its optional waits | Own | Those waits have fixed bounds, and decide no answer |
| The signing time of a request with an invocation id and without a date header | Own | It only orders the attempts of one call. Not changed, and not tested with a wrong clock |
| The progress of uploads and of the scrub | Own | They are compared with the same node's clock, or only shown |
| Certificates | Own | A node must check them before it can ask a peer |
| The node's own log | Own | It must match the other logs of its machine |
| Requests to a remote, the retention of copies, the age of a backlog | See the journal of replication | |
