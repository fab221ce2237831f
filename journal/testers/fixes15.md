# fixes15: barrow-final (178b430a). Ended 19:32, after the deadline of 19:17
One run each. abandoned and small* are new scripts in finds/fixes15, started at 19:30; without a final count they were interrupted.
```
==> logs/history <==
inconclusive_count=0 violation_count=0
exit=0

==> logs/multipart <==
inconclusive_count=0 violation_count=0
exit=0

==> logs/lifecycle <==
violation_count=0
exit=0

==> logs/garbage <==
violation_count=0
exit=0

==> logs/partitioned <==
lost_objects=0
exit=0

==> logs/replaced <==
wrong_answer_count=0
exit=0

==> logs/markers <==
wrong_answer_count=0
exit=0
==> logs/abandoned <==
put-100-0.1 200 is_replaced=False
put-100-0.02 200 is_replaced=False
copy_in_place-100-0.02 200 is_replaced=False
copy_in_place-100-0.1 200 is_replaced=False
tags-100-0.02 200 is_replaced=False
tags-100-0.1 200 is_replaced=False
identical_put_without_overwrite-100-0.02 200 is_replaced=False
identical_put_without_overwrite-100-0.1 200 is_replaced=False
tags-100000-0.02 200 is_replaced=False
identical_put_without_overwrite-100000-0.1 200 is_replaced=False
tags-100000-0.1 200 is_replaced=False
put-100000-0.02 200 is_replaced=False
copy_in_place-100000-0.02 200 is_replaced=False
put-100000-0.1 200 is_replaced=False
copy_in_place-100000-0.1 200 is_replaced=False
identical_put_without_overwrite-100000-0.02 200 is_replaced=False
<Size/> 200 NotImplemented GET: 200
<Size> </Size> 200 NotImplemented GET: 200
<LastModifiedTime/> 200 NotImplemented GET: 200
<ETag/> 200 PreconditionFailed GET: 200
<ETag> </ETag> 200 PreconditionFailed GET: 200
<ETag>""</ETag> 200 PreconditionFailed GET: 200
<ETag>,</ETag> 200 PreconditionFailed GET: 200
<VersionId/> 200 InvalidArgument GET: 200
<VersionId> </VersionId> 200 InvalidArgument GET: 200
<Size><![CDATA[]]></Size> 200 NotImplemented GET: 200
<Size><a/></Size> 400 MalformedXML GET: 200
replaced_count=0

==> logs/small <==
Disks    12 of 12 serving, 2.9 MB free of 49.5 MB, 12 with injected faults
Sets     1 of 1 healthy
Space    0 B free for objects, of 26.4 MB
Objects  1103 with 12 live holders
Uploads  none
Queues   0 of 128 permits in use, 0 requests waiting, 0 refused since the nodes started
Repair   idle
Scrub    idle, 0 B verified, 0 corrupt shards found

Problems:
  set 0: refusing writes: two or more of its disks are ful
Traceback (most recent call last):
  File "scripts/fixes15/small_objects_block_expiry_of_masters.py", line 13, in <module>
    with HistoryCluster(sys.argv[1], choose_base_port(11200), 4, disks_per_node=3, settings=["garbage.sweep_interval=2s", "garbage.lifecycle_day=2s"]) as cluster, ThreadPoolExecutor(8) as pool:
  File "scripts/fixes15/history_cluster.py", line 113, in __exit__
    super().__exit__(*arguments)
  File "scripts/fixes15/harness.py", line 144, in __exit__
    self.kill_nodes(*list(self.processes))
  File "scripts/fixes15/harness.py", line 196, in kill_nodes
    process.wait()
  File "/root/.pyenv/versions/3.11.7/lib/python3.11/subprocess.py", line 1264, in wait
    return self._wait(timeout=timeout)
           ^^^^^^^^^^^^^^^^^^^^^^^^^^^
  File "/root/.pyenv/versions/3.11.7/lib/python3.11/subprocess.py", line 2046, in _wait
    (pid, sts) = self._try_wait(0)
                 ^^^^^^^^^^^^^^^^^
  File "/root/.pyenv/versions/3.11.7/lib/python3.11/subprocess.py", line 2004, in _try_wait
    (pid, sts) = os.waitpid(self.pid, wait_flags)
                 ^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^
KeyboardInterrupt

==> logs/small-control <==
[(1616871, 400000), (1612772, 399997), (1588197, 399997)] PutObject: 507
deletions: [204, 204, 204, 204, 204, 204, 204, 204, 204, 204, 204, 204, 204, 204, 204]
rule: 200
master_status=404 log_version_count=0
 Health   degraded, refusing writes, requests failing
Nodes    4 of 4 up, version 0.4.0
Disks    12 of 12 serving, 2.0 MB free of 19.3 MB, 12 with injected faults
Sets     1 of 1 healthy
Space    0 B free for objects, of 9.7 MB
Objects  3 with 12 live holders
Uploads  none
Queues   0 of 128 permits in use, 0 requests waiting, 0 refused since the nodes started
Repair   idle
Scrub    idle, 0 B verified, 0 corrupt shards found

Problems:
  set 0: refusing writes: two or more of its disks are full
  
failure_count=0
```
