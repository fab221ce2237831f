# One queue for each set

This replaces the order and the prediction of [flow-control.md](flow-control.md). [permit-time.md](permit-time.md) has the permits of a node.

## The problem

Each gateway predicted the write delay of each set, and polled 12 members twice a second for it. The order held between gateways only
through delay limits that rose with a request's rank. That had three costs:

- At the dense site a part took 178 calls and 1.45 Opens, and each node opened 72 connections a second.
- All uploads shared an overloaded set equally. With masters arriving at 2 and 4 times the capacity, 41% and 12% of it went into masters that completed.
- With 118 s of parts in flight, every boto3 client lost its retry quota at the same rate.
