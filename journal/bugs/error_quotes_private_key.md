# An error message quoted a private key

- **Found by** a model, which saved the files of keys and certificates in other forms after [a comment had become a secret](comment_becomes_cluster_secret.md).
- **Symptom.** If the key had lost its line ends, as in a variable of a deployment tool, `cluster check` printed all of it as decimal bytes. A node gives the same error to its log.
- **Cause.** The PEM errors of rustls contain the faulty line.
- **Fix.** One function parses these files, and its errors quote nothing. It also accepts indented sections, which were skipped without a message.
- **Tests.** `indented_key_is_read_and_one_without_line_ends_is_not_quoted`, `check_refuses_each_file_with_which_a_node_does_not_start`.
