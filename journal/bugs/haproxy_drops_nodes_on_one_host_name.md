# HAProxy marked all but one node of a host name as down

- **Found by** the operations tester, a model.
- **Symptom.** With 4 nodes on one qualified name, 3 had `No IP for server`.
- **Cause.** HAProxy's resolver gives each address to one server by default.
- **Fix.** Each server line that uses DNS has `resolve-opts allow-dup-ip`.
- **Tests.** `test_a_name_with_both_address_families_reaches_every_ipv4_node_on_it` in `tests/operations/test_haproxy.py`.
