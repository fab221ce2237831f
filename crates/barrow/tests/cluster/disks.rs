//! Full, unmounted and foreign disks.
