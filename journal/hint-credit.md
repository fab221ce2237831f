# Hints that never pause the set

This continues [awaited-hints.md](awaited-hints.md) and [bounded-deferral.md](bounded-deferral.md).

## The questions for larger machines

A run on modelled hard disks needs 10 cores and 20 GB. Which order of a disk's work keeps them busy under a moving fault, with 10 or 11 holders? One machine with 32 cores answers that.

The dense site stores 280 GB in a run, so no single machine holds it. Where does its time go with this release, and did the last one have more retries and fewer holders because of its
build or its machines? That needs 36 storage hosts and 20 client hosts, on which the builds alternate.
