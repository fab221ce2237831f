# Status counted a file that vanished while its node ran

**Found** as a documented limit, and reproduced by the tester of known bugs, a model.

**Symptom.** One shard was removed and one truncated. Status exited with 0, 4 other disks were emptied, and both objects were
lost.

**Cause.** Only the periodic inventory pass looked at the files.

**Fix.** Each disk watches its upload directories with inotify, and ignores its own changes. Status, `can-stop` and `at-risk`
first make the nodes check the changed uploads, and count none of them meanwhile. A pass per command was rejected, because it
takes minutes on a full disk. If the kernel refuses a watch, status lists the disk as `unwatched` and exits with 1, and `can-stop`
does not count it. That lasts until a pass of `barrow admin repair` has watched and checked every file.

No such fix exists for blocks. A sector that decays causes no event and changes no metadata, so a disk with a bad block and one
without it answer every operation alike, except a read of that block. Only scrub can tell them apart, and the guarantee and the
procedures now say so. A write through a hard link in another directory causes no event either. Only a watch or a `stat` of each
shard would show it, and a master has thousands on each disk.

**Cost.** About 1.3 KB of kernel memory per object and disk, by the kernel's estimate, and two reads of the event queue per
committed shard. The package raises the limit to 4 million watches per node.

**Test.** `tests/cluster/repair/external_changes.rs`.
