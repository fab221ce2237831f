# Complete published a replaced body after more than 4 rollbacks

**Found by** the simulation before 0.1.0, and reproduced by the tester of known bugs, a model.

**How it showed.** Body B replaced A, and all but 4 of its disks were rolled back. Complete with A succeeded, although those 4 had
B's marker.

**Cause.** With under 5 markers and 8 shards, B looked like a replacement that had failed.

**Fix.** A marker follows 9 commits, so within the fault model 5 disks keep some file of its attempt. With fewer, the attempt now
wins, and the part is lost and can be sent again. Disks that are replaced one after another would erase a failed replacement
in the same way, so each stores a refusal of it when it catches up.

**What remains.** If no marker survives, or at most 4 markers beside 5 to 7 shards, the files equal those of a replacement that
failed within the fault model. There the previous body must stay usable, so no rule can serve both. For example, 4 markers beside 7 shards
remain of an acknowledged body after 5 rollbacks. They also remain if a gateway dies after 9 commits and 4 markers, and 2 other of those disks are emptied.
Letting that attempt win would lose a part whose acknowledged body has 10 shards.

**Cost.** One empty file per failed attempt on a disk that catches up.

**Tests.** `replaced_body_is_refused_after_eight_disks_have_lost_its_replacement` and
`replacement_with_one_file_left_wins_only_if_its_members_lost_it_at_once`.

**Simulation seed 1015** emptied 2 of the 9 holders of an acknowledged second attempt, which exceeds the fault model, and still required a listed body.
In that case alone, `check_interrupted_parts` accepts an omitted part, and rejects the replaced body.
