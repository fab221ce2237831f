# The audit log and least privilege

## The problem

In an operator's trial of 0.1.0, two keys were deleted with DeleteObjects and two overwritten with
PutObject and CopyObject. No log named any of the four. Rights were per bucket, and `admin status`
needed the key that can delete everything.

## Where the lines go

Only the last option was built, so the others have no measurements.

| Option | Why not, or why |
|---|---|
| The node's log, with its own target | `BARROW_LOG=warn` would turn it off, and it is JSON only with `--log-format json`. Its queue has 16,384 lines, which 17 DeleteObjects fill, and `tracing-appender` discards a line whose write fails without counting it |
| A file by default | No directory is writable in every existing installation, so nodes would not start after the upgrade |
| Write and sync before the change | The only option that survives a crash, but a full log disk would stop all uploads |
| A queue of its own, to standard error or a file | Chosen. It works with every existing configuration, retries failed writes, and replaces what overflows with a count |

At first no line was fsynced. The writer now fsyncs after each batch and then pauses for 100 ms instead
of 5 ms, which bounds the fsyncs of a busy node at 10 a second. After a failed fsync it writes the batch
again, since Linux may have dropped the pages: a repeated line is better than a lost one.

## What has a line

At first all reads were off by default: a 200 GB master is one Complete, but thousands of ranged GETs. An
operator's trial of 0.2.0 then followed the runbook for a leaked key, and could not tell what it had downloaded
or tried to read. An option is no help after the leak. So every GetObject, copy and error now has a line, and
`s3.audit_reads` adds only successful reads of metadata. Health checks never have one: 400 HAProxies would write
400 lines a second on a withdrawn node. The cost for small GETs was not measured.

A refused signature is logged with the key id that it claimed. A client that swaps its id and secret would put
the secret there, so a claim that equals a configured secret is omitted.

`bypass_governance` says that the request asked for the bypass, and whether its key has the right. Whether a
retention was in force is decided inside the key's register, and returning that would change a stored answer.

## One mechanism for all operations

A request owns a record that is emitted when it is dropped. Every method other than GET and HEAD is
audited unless the operation table says otherwise, and the version id comes from the response's
header. A new operation is therefore audited without any code, and a cancelled request says `unknown`.

The response does not show the outcome of a Complete or copy that ends after status 200, and hyper
drops the handler when the client leaves. Both now run in a task that records its own result. Letting
an abandoned copy run to its end would keep up to 5 GiB of work per retry alive, so its source fails
at the next chunk. Only a copy that has read everything still publishes.

## Listings under a prefix

A listing could be filtered to the permitted prefixes, or refused unless its `prefix` lies within one.
Filtering makes `sync` see an incomplete bucket without an error, so Barrow refuses, as S3 does with a
condition on `s3:prefix`.

## The bytes that were sent

In a studio's trial of 0.4.0, a download that was aborted after 1 KiB and a complete one had identical lines, because the line was written with the headers.

| Where to count | Why not, or why |
|---|---|
| The chunks that hyper takes from the body | It takes them ahead of the socket, so an aborted download could count as complete |
| The bytes that TCP has had acknowledged | They include TLS records and headers, and a proxy acknowledges for its client anyway |
| **The chunks that hyper has taken, minus what its last write left over** | Chosen. A test half-closes a connection in the middle of 64 MiB, and receives exactly the logged number of bytes |

With that, `curl | head -c 1024` of 200 MiB on loopback logged 2,633,948 bytes, which is what the socket buffers had accepted.

Moving the line to the end would let a crash erase every trace of an hour's download. A second line for every GET would double the log of small
reads, so only downloads of over 1 MiB have one at their start.

## Keys that no request changes

A reload compares the old keys with the new ones. A file can also change while its node is stopped, and the node stores nothing
to compare with, so a start lists every key. A fingerprint shows a changed secret. It is keyed with the cluster secret, because the log has more readers than the secrets.

## The flags of ffmpeg

The pipeline page's flags were tried with ffmpeg 5.1 and a film of 96 frames, read at 0.3 times its speed:

| Fault | Flags | Exit status | Frames |
|---|---|---|---|
| The node is killed, and restarted 8 s later | None | 0 | 30 |
| The same | `-xerror` | 1 | |
| The same | `-reconnect 1`, or all of the page's | 0 | 96 |
| The key expires | All but `-xerror` | 0 | 45 |
| The same | All | 1 | |

Of the LUKS commands, `luksFormat`, `luksUUID` and a test of the key file ran on an image. Opening the device and `crypttab` were not tried.
