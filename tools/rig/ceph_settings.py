"""The tuning of Ceph."""

import argparse

from profiles import MIB

BASE_SETTINGS: dict[str, object] = {
    "public_network": "127.0.0.0/8",
    "public_addr": "127.0.0.1",
    "cluster_addr": "127.0.0.1",
    "ms_bind_msgr1": "false",
    "auth_cluster_required": "none",
    "auth_service_required": "none",
    "auth_client_required": "none",
    # The default of radosgw is "secure", which needs cephx.
    "ms_mon_client_mode": "crc",
    "bluestore_fsck_on_mkfs": "false",
    "mgr_initial_modules": "iostat",
    "mon_data_avail_crit": 1,
    "osd_pool_default_pg_autoscale_mode": "off",
    "osd_class_update_on_start": "false",
    "osd_memory_target": 1024 * MIB,
    # NUMA affinity would replace the CPU list of taskset.
    "osd_numa_auto_affinity": "false",
    "osd_scrub_load_threshold": 0,
    "rgw_enable_lc_threads": "false",
    "rgw_dynamic_resharding": "false",
    "rgw_gc_max_objs": 4,
    "rgw_lc_max_objs": 4,
    "log_to_stderr": "false",
    "err_to_stderr": "true",
    "debug_ms": "0/0",
    "debug_osd": "0/0",
    "debug_bluestore": "0/0",
    "debug_bluefs": "0/0",
    "debug_bdev": "0/0",
    "debug_rocksdb": "0/0",
    "debug_rgw": "0/0",
}
# Recovery without the throttles that protect client I/O.
RECOVERY_SETTINGS = {
    "osd_recovery_sleep_hdd": 0,
    "osd_recovery_sleep_hybrid": 0,
    "osd_max_backfills": 8,
    "osd_recovery_max_active_hdd": 8,
    "osd_recovery_max_chunk": 64 * MIB,
}


def build_throughput_settings(stripe_mib: int) -> dict[str, int]:
    """Return the settings for RADOS objects of `stripe_mib`, each written with one operation."""
    stripe_size = stripe_mib * MIB
    return {
        "rgw_obj_stripe_size": stripe_size,
        "rgw_max_chunk_size": stripe_size,
        "rgw_put_obj_min_window_size": max(2 * stripe_size, 64 * MIB),
        "rgw_put_obj_max_window_size": max(2 * stripe_size, 64 * MIB),
        "rgw_get_obj_max_req_size": stripe_size,
        "rgw_get_obj_window_size": max(4 * stripe_size, 128 * MIB),
        "objecter_inflight_op_bytes": 4096 * MIB,
        "ms_dispatch_throttle_bytes": 1024 * MIB,
        "bluestore_max_blob_size_hdd": MIB,
    }


def add_ceph_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("Ceph").add_argument
    add_option("--ceph-metadata", choices=("hdd", "tmpfs"), default="hdd", help="DB, WAL and index")
    add_option("--ceph-stripe-mib", type=int, default=64, help="0 keeps Ceph's defaults (4 MiB)")
    add_option("--ceph-fast-read", action="store_true", help="read all 12 shards, use the first 8")
    add_option("--ceph-default-recovery", action="store_true", help="keep the recovery throttles")
    add_option("--ceph-set", action="append", default=[], metavar="NAME=VALUE", help="ceph.conf")
