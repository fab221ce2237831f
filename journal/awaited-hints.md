# Awaited hints on hard disks

This continues [deferred-shards.md](deferred-shards.md).
