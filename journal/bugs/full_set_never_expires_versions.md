# Rules expire no small object on a set without a reserve

- **Found by** the fix tester, a model.
- **Symptom.** Below 5/16 of the reserve, a versioned bucket of small objects was never emptied by its rules. Fresh seeds and two seeds of CI failed in the same way.
- **Cause.** The [refusal of small delete markers](delete_markers_block_all_deletions.md) also applied to rules, so no version became noncurrent.
- **Fix.** That refusal is undone for rules.
- **Cost.** A rule's markers could use the whole reserve again, until they got [a limit](rule_markers_block_all_deletions.md).
- **Tests.** The simulation's unchanged check that only locked versions remain. Seeds 72 and 114 fail on 391c393.
