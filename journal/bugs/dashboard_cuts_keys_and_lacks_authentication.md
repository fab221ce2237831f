# The dashboard showed wrong names, and was open to every local user

A tester of the dashboard, a model, found these in Chromium. They have no scripts. The tests are in `tests/operations/test_dashboard*.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Different masters showed one wrong name | The end of a key was clipped on its left, without a mark | That end can take a second line, and every cut has an ellipsis. A flex row would put a line break into a copied key | `test_key_is_shown_whole_or_with_an_ellipsis` |
| A long key at risk could not be read | Only uploads expanded | A row expands while it has the focus | The same |
| Every local user could read the names | The port had no authentication | Every path starts with a random token. A cookie would also reach the other ports of loopback | `test_request_for_another_host_or_without_the_token_is_refused` |
| A drained node's disks read `vacated` while they were needed | Drained nodes had no problems listed | Such a disk is `still needed`. Afterwards the node is `drained`, and the step names the command that confirms it | `test_drained_node_is_needed_until_its_set_has_no_use_for_it` |
| A pulled drained disk was a red `failed spare` | Its departure was ignored | It is `removed` | `test_drained_disk_that_is_pulled_is_no_failure` |
| A drain was "100% done" with "1s remaining" while it copied | By reading, the last shard that had finished gave the share, although 128 run at a time. Later passes kept 100% | Each finished shard adds its share, and a later pass has its own text | `estimate_counts_only_the_shards_that_have_finished`, a unit test of the estimate alone |
| A search missed a key in NFD | No normalization | Both sides are normalized | `test_search_finds_a_key_with_a_decomposed_accent` |
| A long key hid and reversed a delivery's error, and an old error looked current | The key came first, unescaped | The error has its age and comes first. Clearing it after any success would hide a key that always fails | `test_backlog_shows_with_its_cause_until_it_is_delivered` checks the age |

Still open from that report: the tile of replication is absent while nothing has been pending, and a disk's `slow` can appear late or stay on an idle cluster.
