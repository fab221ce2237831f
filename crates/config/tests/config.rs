//! Reading the configuration file, and the errors that an operator sees.

use std::fs;
use std::path::Path;
use std::time::Duration;

use barrow_config::{Config, Right, Secret};
use barrow_types::NodeId;

const VALID_TEXT: &str = r#"
[cluster]
id = "000102030405060708090a0b0c0d0e0f"
secret = { env = "CARGO_MANIFEST_DIR" }

[admission]
permits = 32
queue_timeout = "1m 5s"

[s3]
min_part_size = "1.5 MiB"

[[access_keys]]
id = "render"
secret = { file = "render.key" }
buckets = { masters = ["write"], "scratch-*" = ["read", "delete"] }

[[nodes]]
name = "a"
host = "host-a"
disks = ["/d0", "/d1", "/d2", "relative"]

[[nodes]]
name = "b"
host = "fd00::2"
disks = ["/d0", "/d1", "/d2", "/d3"]

[[nodes]]
name = "c"
host = "host-c"
disks = ["/d0", "/d1", "/d2", "/d3"]
"#;

fn parse_config(text: &str) -> Result<Config, String> {
    Config::parse_text(text, Path::new("/etc/barrow/cluster.toml"))
        .map_err(|error| error.to_string())
}

#[test]
fn a_file_from_any_editor_gives_the_same_values() {
    for text in [VALID_TEXT.to_owned(), format!("\u{feff}{}", VALID_TEXT.replace('\n', "\r\n"))] {
        let config = parse_config(&text).unwrap();
        assert_eq!(config.admission.queue_timeout, Duration::from_secs(65));
        assert_eq!(config.admission.queue_limit, 1024);
        assert_eq!(config.s3.min_part_size.as_u64(), 3 << 19);
        assert_eq!(config.nodes[0].disks[3], Path::new("/etc/barrow/relative"));
        assert_eq!(config.get_endpoint(NodeId(1)), "http://[fd00::2]:9000");
    }
}

#[test]
fn an_error_names_the_file_the_key_and_the_value() {
    for (original, replacement, expected_key, expected_value) in [
        ("permits = 32", "permits = 0", "admission.permits", "0"),
        ("permits = 32", "permits = -4", "admission.permits", "-4"),
        ("permits = 32", "permit = 32", "admission.permit", "permit = 32"),
        ("permits = 32", "order = \"fair\"", "admission.order", "removed in 0.2.0"),
        ("[admission]", "[admision]", "admision", "line 6"),
        ("1m 5s", "soon", "admission.queue_timeout", "soon"),
        ("\"1m 5s\"", "50", "admission.queue_timeout", "50"),
        ("\"1m 5s\"", "50s", "queue_timeout", "50s"),
        ("1.5 MiB", "5 parsecs", "s3.min_part_size", "5 parsecs"),
        ("0e0f", "0e", "cluster.id", "0d0e"),
        ("\"write\"", "\"wrte\"", "access_keys[0].buckets.masters", "wrte"),
        ("scratch-*", "*-scratch", "access_keys[0].buckets", "*-scratch"),
        ("name = \"c\"", "name = \"a\"", "nodes[2].name", "\"a\""),
        ("host-c", "host-c:9000", "nodes[2].host", "host-c:9000"),
        ("host-c", "host-a", "nodes[2].s3_port", "9000"),
        ("relative", "/d0/", "nodes[0].disks[3]", "/d0/"),
        (", \"relative\"", "", "nodes", "11 disks"),
    ] {
        let message = parse_config(&VALID_TEXT.replacen(original, replacement, 1)).unwrap_err();
        for expected in ["/etc/barrow/cluster.toml", expected_key, expected_value] {
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}

#[test]
fn a_secret_in_the_file_is_refused_and_not_repeated() {
    for replacement in ["\"hunter2hunter2hunter2\"", "hunter2hunter2hunter2"] {
        let text = VALID_TEXT.replace(r#"{ file = "render.key" }"#, replacement);
        let message = parse_config(&text).unwrap_err();
        assert!(message.contains("line 15") && !message.contains("hunter2"), "{message}");
    }
}

#[test]
fn keys_load_their_secrets_and_grant_only_their_rights() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config::parse_text(VALID_TEXT, &directory.path().join("cluster.toml")).unwrap();
    assert_eq!(
        config.load_cluster_secrets().unwrap(),
        Secret::new(env!("CARGO_MANIFEST_DIR")).into()
    );
    let get_error = || config.load_access_keys().unwrap_err().to_string();
    assert!(get_error().contains("access_keys[0].secret = { file ="), "{}", get_error());
    fs::write(directory.path().join("render.key"), "short\n").unwrap();
    assert!(get_error().contains("at least 16 characters"), "{}", get_error());

    fs::write(directory.path().join("render.key"), "0123456789abcdef\r\n").unwrap();
    let key = &config.load_access_keys().unwrap()[0];
    assert_eq!(key.secret.expose_value(), "0123456789abcdef");
    assert!(!format!("{key:?}").contains("0123456789abcdef"));
    assert!(
        key.has_right("masters", "key", Right::Write)
            && key.has_right("scratch-1", "key", Right::Delete)
    );
    assert!(
        !key.has_right("masters", "key", Right::Overwrite)
            && !key.has_right("masters", "key", Right::Delete)
    );
    assert!(!key.has_any_right("masters-2") && !key.has_any_right("scratch"));
    assert!(config.load_admin_key().unwrap_err().to_string().contains("admin = true"));
}

#[test]
fn the_reference_documents_every_key() {
    let reference = include_str!("../../../docs/configuration.md");
    // The error for an unknown key lists the valid ones in backticks.
    let list_keys = |header: &str| -> Vec<String> {
        let message = parse_config(&format!("{header}\nunknown = 0")).unwrap_err();
        let keys: Vec<_> = message.split('`').skip(3).step_by(2).map(str::to_owned).collect();
        assert!(!keys.is_empty(), "{message}");
        keys
    };
    for section in list_keys("") {
        let is_list = ["nodes", "access_keys"].contains(&section.as_str());
        let header = if is_list { format!("[[{section}]]") } else { format!("[{section}]") };
        for key in list_keys(&header) {
            let row = format!("| `{section}.{key}` |");
            assert!(reference.contains(&row), "docs/configuration.md lacks the row {row}");
        }
    }
}

#[test]
fn summaries_differ_only_in_the_sections_whose_meaning_does() {
    let summarize_text = |text: &str| {
        let text = text.replace("file = \"render.key\"", "env = \"CARGO_MANIFEST_DIR\"");
        let config = parse_config(&text).unwrap();
        config.create_summary(&config.load_access_keys().unwrap(), &Secret::new("cluster").into())
    };
    let original = summarize_text(VALID_TEXT);
    for (old, new, expected) in [
        ("permits = 32\n", "# A comment\npermits=32\n", None),
        ("permits = 32\nqueue_timeout = \"1m 5s\"", "queue_timeout = '65s'", None),
        ("[s3]", "[faults]\nenabled = false\n[s3]", None),
        ("\"read\", \"delete\"", "\"delete\", \"read\"", None),
        ("host = \"host-c\"", "host = \"host-c\"\nrpc_port = 7000", None),
        ("host-c", "host-d", Some("nodes")),
        ("permits = 32", "permits = 33", Some("admission")),
        ("1.5 MiB", "1572865 B", Some("s3")),
        ("[s3]", "[faults]\nenabled = true\n[s3]", Some("faults")),
        ("[s3]", "[tls]\n[s3]", Some("tls")),
        ("\"read\", \"delete\"", "\"read\"", Some("access_keys")),
        ("scratch-*", "scratch-*/a/*", Some("access_keys")),
        ("id = \"render\"", "id = \"render\"\nmonitor = true", Some("access_keys")),
        ("[s3]", "[s3]\naudit_reads = true", Some("s3")),
    ] {
        assert!(VALID_TEXT.contains(old), "{old}");
        let changed = summarize_text(&VALID_TEXT.replace(old, new));
        let mut sections = original.sections.iter();
        let differing =
            sections.find(|&(name, digest)| !digest.is_equivalent(&changed.sections[name]));
        assert_eq!(differing.map(|(name, _)| name.as_str()), expected, "{new}");
    }
}

#[test]
fn invalid_pattern_is_named_with_its_cause() {
    for (entry, expected) in [
        ("'masters/show-a/' = ['read']", "must end with '*'"),
        ("'masters/*/final/*' = ['read']", "'*' only at the end"),
        ("'/show-a/*' = ['read']", "must start with a bucket name"),
        ("'mas*ters/show-a/*' = ['read']", "must start with a letter or digit"),
        ("'masters/show-a/*' = ['configure']", "the configure right applies to a whole bucket"),
    ] {
        let key =
            format!("id = 'other'\nsecret = {{ file = 'other.key' }}\nbuckets = {{ {entry} }}");
        let message = parse_config(&format!("{VALID_TEXT}\n[[access_keys]]\n{key}")).unwrap_err();
        assert!(message.contains("access_keys[1].buckets"), "{message}");
        assert!(message.contains(expected), "{message}");
    }
}
