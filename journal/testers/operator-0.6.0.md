# Operator's tools at f655f211

A report by a model. The scripts of its finds are in `tests/cases`.

**How often:** each script and variant of 1 to 8 failed in 3 of 3 runs, and those of 9 and 10 in 2 of 2. Each passed its one control run. No find loses data through a fault alone.

## 1. Added nodes with wrong clocks refuse correct clients, stay in the rotation, and serve expired URLs (medium to high)
`added_nodes_with_wrong_clocks_refuse_clients.py`, also with `--clocks behind`. Promises K2, R2, M5; the lead "wrong clocks with an expansion" of J39.
- **Trigger:** 12 nodes with correct clocks get an expansion of 4 nodes whose clocks are an hour off, as new machines without NTP. They are a minority. (The script passes `--accept-lower-tolerance` only to need 4 processes instead of 12.) "Adding nodes" does not mention clocks.
- **Expected:** "A signature that only another node's clock accepts gets 503"; status names those clocks; the nodes fail their health check.
- **Got:** `expand` exits 0. Every correct request to an added node gets **403 `RequestTimeTooSkewed`**, and its health check stays 200, so a balancer keeps using it. Status exits **0**, and calls the nodes "unreachable ... check its firewall". With clocks behind, status mentions no clock at all, and **a presigned URL that expired 46 minutes ago gets 200** (old nodes: 403).
- **Control:** one wrong clock among the added nodes: PUT 200, health 503, URL 403, and status names the clock.
- **Cause:** `node/src/clocks.rs:28` surveys only the node's own sets, and the nodes of an expansion share no set with older ones. `s3/src/authentication/clocks.rs:36` and status then see no outlier. `node/src/expansion.rs:116` (`check_reachability`) compares no clocks before the join.

## 2. `create-sets` consumes all spares that the runbook has added (medium: permanent)
`create_sets_takes_runbook_spares.py`. Promises M1, M5, O1.
- **Trigger:** the runbook's "Spares" (`expand --as-spares` on existing nodes), and later its "Add a single node", both as printed.
- **Expected:** the hot spares remain. **Got:** `create-sets --wait` exits 0 and turns all of them into members. No spare remains, status is healthy with no problem, and sets cannot be removed. The only sign is "Remaining spares: 0" in the plan. Neither procedure mentions `cluster.kept_spares`.
- **Control:** the same spares from `init --spares` remain.
- **Cause:** `extend_existing_nodes` (`barrow/src/cluster/expand.rs:97`) never calls `raise_kept_spares`. Raise it there, or have the runbook's "Spares" set it. By reading, `--spares` together with `--as-spares` does not raise it either (`:171`).

## 3. `import-buckets` leaves lifecycle rules that the file lacks, so a failover deletes versions (medium)
`failover_keeps_expiry_rule_of_second_site.py`. Promises P6, V1, O1.
- **Trigger:** the second site has its own lifecycle rule, as replication.md tells it to. The first site has none. Failover step 2 as printed.
- **Expected:** the bucket has the exported settings; only `--without` "leaves these settings as they are". **Got:** "masters: imported", exit 0. The replica's rule stays, and permanently deletes a master that a client has written after the failover and then overwritten.
- **Control:** if the first site has any rule at all, the replica's rule is replaced, and the version stays.
- **Cause:** `barrow/src/admin/bucket_settings.rs:99` skips absent settings, and `:104` an absent quota. By reading, the same holds for CORS, tags, notification and replication rules.

## 4. The `version_at` restore exits 0 and leaves the wrong master current (medium to low)
`version_at_restores_nothing.py`, with `--trigger mtime` and `--trigger clocks`. Promises O9, V4. The command gets the exact date.
- **mtime:** the wrong upload has the same size and `x-amz-meta-mtime`, as after an in-place edit that keeps the time. rclone skips it silently. **Cause:** the command in `docs/backup.md` lacks `--ignore-times`, which its `copyto` has.
- **clocks:** all clocks are 10 minutes behind during the wrong upload (by the code, 10 s suffice). It is dated *before* its predecessor, although versioning.md says "always dated after its predecessor, and no date is in the future". `version_at` then selects the wrong version. After a jump ahead, a version also keeps a date a year in the future (1 run). **Cause:** `protocol/src/records/key/dates.rs:47` ignores such a predecessor on purpose, and dates follow the wall clocks, not the counted time. No document states this exception.
- **Control:** another mtime and correct clocks: restored.

## 5. `confirm-clock` revives an expired key (low to medium; needs wrong clocks at the format)
`confirmation_revives_expired_key.py`. Promises K4, S3.
- **Trigger:** clocks are 10 minutes ahead at `cluster format`. A key with `--expires 5s` expires (403 on all nodes). The clocks are corrected, and confirmed with the true time. There is no outage.
- **Expected:** it stays expired. **Got:** 200 on all nodes within a minute, and `list-keys` shows `active`, for the size of the clocks' error. Until then, nodes disagree (200 and 403).
- **Control:** correct clocks at the format, and the same jump afterwards: it stays expired.
- **Cause:** `ClockRecord::confirm_time` (`protocol/src/records/clock.rs:110`) moves the count *back*, while the key keeps `created.counted`. promises.md does require correct clocks at the format, but nothing checks that, and the confirmation does not warn. E13 covers only clocks that are behind.

## 6. A comment in `cluster.key` becomes the cluster secret (low to medium)
`comment_becomes_cluster_secret.py`. Promises S4, O2.
- **Trigger:** the file ends with an empty line and `# Do not edit this file.`. Then the printed rotation.
- **Expected:** a new random secret, or an error. **Got:** `check`, both steps and status exit 0. The only secret is now the comment, under which the created keys are encrypted too. `rotate-secret` has reported "a new secret" without generating one.
- **Control:** no comment.
- **Cause:** `config/src/secret.rs:102` takes any second paragraph for the next secret, and `barrow/src/cluster/rotate_secret.rs:43` keeps it. `near_misses.rs` does not examine the cluster secret.

## 7. A repeated `expand` silently ignores a corrected `--rack` (low; the rack is permanent)
`repeated_expand_ignores_corrected_rack.py`. Promises O2, M5.
- **Trigger:** `expand --rack rack4`, and then `--rack rack1` before the node has started.
- **Expected:** the correction is stored or refused. **Got:** it waits for the node; once that runs, the command with `rack1` exits 0, and the node is in `rack4` for good.
- **Control:** the same rack both times.
- **Cause:** `is_last_expansion` (`barrow/src/cluster/expand.rs:127`) compares only names and disk counts.

## 8. A migration from a directory omits symbolic links, and both commands exit 0 (low)
`migration_omits_symbolic_links.py`. Promise O9.
- **Trigger:** the source has links to a file and to a directory on another volume. **Got:** 1 of 3 masters, "0 differences found", and only NOTICE lines. **Control:** copies instead of links.
- **Cause:** "Migrate in" of `docs/backup.md` has no `--copy-links`, and names no such limit.

## 9. The `version_at` restore drops the headers and tags of a large master (low to medium; rclone 1.60's defect)
`version_at_drops_headers_of_large_master.py`. Promise O9.
- **Trigger:** the master is above rclone's copy cutoff of 4.656 GiB, as most are. The script lowers the cutoff to 5 MiB; the real size was not run.
- **Got:** exit 0 and the right bytes, but no `Content-Type`, `Content-Disposition`, `Cache-Control` or tags. **Control:** below the cutoff all four return.
- **Cause:** apparently rclone's multipart copy, which the command in `docs/backup.md` uses; I did not trace its requests. The manual names only tags, and only for backups.

## 10. The daily backup reports every restored master as missing (low)
`backup_check_fails_after_restore.py`. Promises O9, O1.
- **Trigger:** a restore from a backup that is older than `--max-age` (scaled from 2 days to 5 s), and then "Back up".
- **Got:** `check` exits 1 with "file not in S3 bucket" for intact copies, until the restored objects are 2 days old. That hides real failures. **Control:** a younger backup.
- **Cause:** `--max-age` with `--use-server-modtime` in `docs/backup.md` filters the backup's side too.

## Seen once, without a script
- `rclone copy --metadata` silently drops `Expires`, `x-amz-meta-tier` and `x-amz-meta-content-type`. It fails for an object with 2,040 bytes of metadata, because it adds its own.
- `cluster expand` replaces a symbolic link `cluster.toml` with a file, so its target in version control lacks the new nodes (`barrow/src/cluster/files.rs:33`).
- `cluster init` accepts `write.straggler_budget = 4` (bytes) and `garbage.upload_expiry = "1m"` (one minute) without a warning.

## What passed
- 4 rounds of secret rotation, replacement and renewal of the authority and certificates, with TLS, under load: 2,456 single-attempt PUT and GET pairs, a download and an upload of 200 s, and 150 keys created meanwhile.
- 5 random sequences of 9 operations (expand, `create-sets`, retire a node, rotate, power loss and `confirm-clock`, reset and salvage), with a check of objects, listings, keys, revocations and the quota after each.
- 40 expansions that were killed at a random time, some with all nodes, and then given up or finished as printed. `create-sets` after an abandoned expansion.
- `version_at` beyond 1,000 versions with spaces and accents, under delete markers and with overlapping uploads. Copy-out beside a lost set after an expansion. 2,001 lost versions through `at-risk`, `delete-lost` and the printed restore. A restore with a key without `overwrite`.
- Export and import of unusual settings, and export of 1,115 buckets. The operator's commands with one clock a year ahead or behind.
- `check` and `expand` on files with CRLF, BOM, UTF-16, inline tables, dotted keys and TOML 1.1. An own authority with an intermediate, and RSA, P-256, P-384 and Ed25519 keys.
- J39: empty, truncated and zeroed state files. By reading, an interrupted `reset-set --from` is guarded (`ImportUnfinished`), and `erase-retired` prints its listing errors but still erases.

## Leads
- Finding 5 in reverse: clocks that are behind at the format, then a confirmation, should shorten running periods (no outage, so no correction).
- Finding 1: an added set whose clocks are a year ahead should give default COMPLIANCE retentions an extra year, permanently.
- `import-buckets` continues after a failed step, so a bucket can get `Expiration` without its versioning.
- `export-buckets > buckets.json` fails while any set is down, and the shell has then emptied the previous export.
- `expand` and a plain `issue-certificates` return to 10 years after `--validity 825days`, which macOS refuses.
- Not run: `at-risk` with 36,000 lost objects (2,001 took 5 s), a restarted read-only disk in a reset, damaged register logs, wrong clocks with a reset, a lost reply of `reset-set`, and anything that needs 0.4.0.
