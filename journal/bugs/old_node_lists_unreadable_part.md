# During an upgrade, a node of 0.2.0 lists an unreadable part

**Found by** a model in a trial of the rolling upgrade, and reproduced by the operator tester, a model.

**Symptom.** A client crashes during a part, and resumes through a node of 0.2.0. ListParts shows a part that has fewer than 8 shards, and
Complete answers `InvalidPart`. No acknowledged part is lost.

**Cause.** The ListParts of release 0.2.0. An upgraded node of the same cluster omits the part.

**Not fixed.** The wrong answer comes from the released program, and ends with that node's upgrade. No change of the upgraded nodes was
tried. Refusing the old node's inventory calls would also fail its Completes, so the upgrade would no longer be rolling.

**Test.** `old_node_omits_an_unreadable_part` is expected to fail, and runs with the upgrade tests of 0.2.0.
