//! Finds disks that are mounted without an option of the deployment guide.

use std::path::Path;

/// With the default of 32 KiB, the commit of a group of shards takes several writes of the XFS log,
/// and a hard disk needs a revolution for each.
const XFS_OPTION: &str = "logbsize=256k";

/// Prints a warning for each of `directories` that is on XFS without [`XFS_OPTION`].
pub fn warn_of_missing_options<'a>(directories: impl IntoIterator<Item = &'a Path>) {
    let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    for directory in directories {
        if directory.canonicalize().is_ok_and(|path| lacks_xfs_option(&mounts, &path)) {
            eprintln!(
                "warning: {} is mounted without {XFS_OPTION}, which slows the ingest of a hard disk. \
                 Unmount it to add the option, because a remount ignores it",
                directory.display()
            );
        }
    }
}

/// `mounts` has the format of `/proc/self/mounts`, in which a later mount hides an earlier one.
fn lacks_xfs_option(mounts: &str, directory: &Path) -> bool {
    let escaped = directory.to_string_lossy().replace('\\', "\\134").replace(' ', "\\040");
    let mut rows = mounts.lines().rev().map(|line| line.split(' ').collect::<Vec<_>>());
    let is_parent = |mount_point: &&str| Path::new(&escaped).starts_with(mount_point);
    match rows.find(|fields| fields.get(1).is_some_and(is_parent)).as_deref() {
        Some([_, _, "xfs", options, ..]) => !options.split(',').any(|option| option == XFS_OPTION),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_visible_xfs_mount_without_the_option_is_named() {
        let mounts = "/dev/sda / xfs rw,logbsize=32k 0 0\n\
                      /dev/sdb /mnt/disk\\0401 xfs rw,noatime,logbufs=8,logbsize=32k,noquota 0 0\n\
                      /dev/sdc /mnt/disk2 xfs rw,logbsize=32k 0 0\n\
                      /dev/sdd /mnt/disk2 xfs rw,logbsize=256k,noquota 0 0\n\
                      /dev/sde /mnt/disk3 ext4 rw,noatime 0 0\n";
        for (path, expected) in [
            ("/mnt/disk 1", true),
            ("/mnt/disk2", false),
            ("/mnt/disk3", false),
            ("/mnt/disk20", true),
            ("/mnt/disk2/a", false),
        ] {
            assert_eq!(lacks_xfs_option(mounts, Path::new(path)), expected, "{path}");
        }
    }
}
