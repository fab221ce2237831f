# Invariants of record transitions

## Problem

The simulation saw a defect in a record only if a client later observed it. Many wrong transitions need further faults
before they have a visible effect, and production stored them unchecked.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where | In the proposer, which every change passes, on the old and new values | Assertions in each method share that method's mistakes. Acceptors do not decode records |
| A violation in production | Refuse the change, log and count it | A panic aborts the node, and the client's retries would abort one node each |
| The time for a retention | The record's revision, which is at least the set's time of each change | A second reading of the clock can be earlier than the first, and refuse a valid deletion |

A record does not show whether a request bypassed governance, so only legal holds and compliance are checked. The key's
record does not hold a flushed version's lock. The version's register checks its retention, but only after the key's
record has decided the deletion.

"A deleted version stays deleted" was first checked on version registers too, and failed 3 tests of sets that an earlier
release had reset: there an upload can be published twice. Only the key's record checks it now.
