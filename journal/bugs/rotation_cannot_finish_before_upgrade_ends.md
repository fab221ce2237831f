# A rotation could not finish on nodes of 0.4.0 (no longer applies)

- **Found by** a tester of 0.5.0, a model. Script: `rotation_cannot_finish_before_upgrade_ends`.
- **Symptom.** With the command line of 0.5.0 and nodes of 0.4.0, as after a rollback, `rotate-secret --finish` failed.
- **State.** Nothing was changed for it, and the script was not run again. 0.6.0 runs only beside 0.5.0, whose nodes have created keys. A rotation during that upgrade is untested.
