# Request forms, CORS and bucket settings

Six ordinary requests of real clients failed. A comparison of every parser with botocore's model and
RFC 9110 found more of the kind, and some that were worse because they succeeded:

- Only the first of two `If-None-Match` fields was evaluated, and `"*"` in quotes matched nothing.
- `content-md5` in a URL presigned with Version 4 was not verified.
- `GET ?tagging=1` returned the object, and `EventHold` in a retention was dropped.
- Signature Version 2 did not sign `retention` and `legal-hold`, so a URL for an upload could change them.

## Parsing

Fixing each parser would leave the next one wrong, so headers are normalized once, after the signature
check. The exception is an empty `x-amz-copy-source`: removing it would turn a copy into an empty PUT.

Documents went through serde, which ignores unknown elements. Refusing them needed `deny_unknown_fields`
or a flattened map, and both also refuse an `xmlns` attribute. A tree of elements whose parent must name
every child is shorter than those workarounds. roxmltree was not tried, because XML 1.0 forbids the
control characters that a key in DeleteObjects may have.

Two guesses were wrong until the real clients ran:

- Copying the query to the headers after the signature check was not enough. The JavaScript SDK v2 signs
  `Cache-Control` and `x-amz-*` as headers and also puts them in the URL, whose user sends neither.
- 200 for `bytes=-64` on an empty object satisfies boto3. The CRT client asks with HEAD and requires a
  `Content-Range`, so it alone gets `bytes 0-0/0`.

## CORS

A request with `Origin` reads its bucket's rules while it runs, so a change applies at once on every
node, and other requests read nothing more. A cache with a lifetime would save that read, but a portal's
first upload after PutBucketCors could fail. The last rules are kept only for a node that cannot read them.

Every read has `Vary: Origin`, also without rules. Otherwise a browser answers a script from the response
that it cached for a media element, which lacks the CORS headers.

## The cost of settings in the bucket's record

Every write reads that record from 12 disks. These are the CPU milliseconds of three nodes per PutObject
of 100 bytes, in five alternating runs of 1,500, with a debug build on a machine that was busy:

| Settings | Runs | Median |
|---|---|---|
| None | 8.5, 7.4, 7.4, 10.1, 11.7 | 8.5 |
| 2 CORS rules and 5 tags | 7.2, 7.7, 8.4, 10.1, 11.3 | 8.4 |
| 100 rules with 800 origins, and 50 tags of full length | 9.8, 8.5, 12.5, 12.7, 9.8 | 9.8 |

Ordinary settings cost nothing measurable, and settings near S3's limits about 15%. Two remedies were not
built. A register of their own needs its own copies, and their repair after a reset or an expansion. A read
that omits a value whose ballot the gateway knows would also help lifecycle rules, but changes the
consensus messages.
