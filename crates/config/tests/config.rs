//! Reading the configuration file, and the errors that an operator sees.

use std::fs;
use std::path::Path;
use std::time::Duration;

use barrow_config::{Config, Right, Secret, Severity, normalize_rack_name};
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

/// Gives each node `disk_count` disks, and puts `permits_line` in place of that of `VALID_TEXT`.
fn create_text_with_disks(disk_count: usize, permits_line: &str) -> String {
    let disks = Vec::from_iter((0..disk_count).map(|index| format!("/d{index}")));
    let text = VALID_TEXT.replace("permits = 32", permits_line);
    let lines = text.lines().map(|line| match line.starts_with("disks = ") {
        true => format!("disks = {disks:?}"),
        false => line.to_owned(),
    });
    Vec::from_iter(lines).join("\n")
}

#[test]
fn disks_get_the_memory_that_requests_leave_of_the_budget() {
    let get_buffer_mib = |section: &str, node_memory_gib: u64| {
        let config = parse_config(&(create_text_with_disks(60, "") + section))?;
        let bytes =
            config.memory.compute_buffer_bytes(&config.admission, 60, node_memory_gib << 30);
        Ok::<_, String>(bytes >> 20)
    };
    assert_eq!(get_buffer_mib("", 32), Ok(5536));
    assert_eq!(get_buffer_mib("", 512), Ok(5536));
    assert_eq!(get_buffer_mib("", 8), Ok(3072));
    assert_eq!(get_buffer_mib("\n[memory]\nbudget = '32GiB'", 8), Ok(5536 + 16_384));
    let message = get_buffer_mib("\n[memory]\nbudget = '8GiB'", 32).unwrap_err();
    assert!(message.contains("memory.budget") && message.contains("14.0 GiB"), "{message}");
}

#[test]
fn admission_defaults_follow_the_disks_and_explicit_settings_stay_fixed() {
    let get_limits = |disk_count, permits_line| {
        let config = parse_config(&create_text_with_disks(disk_count, permits_line)).unwrap();
        (config.admission.permits, config.admission.queue_limit)
    };
    assert_eq!(get_limits(4, ""), (32, 1024));
    assert_eq!(get_limits(12, ""), (32, 1024));
    assert_eq!(get_limits(60, ""), (160, 2048));
    assert_eq!(get_limits(60, "permits = 32\nqueue_limit = 1024"), (32, 1024));
}

#[test]
fn node_that_joins_with_only_spares_does_not_lower_the_default_permits() {
    let spares = Vec::from_iter((0..60).map(|index| format!("/s{index}")));
    let node = format!(
        "\n[[nodes]]\nname = 'd'\nhost = 'd'\nexpansion = 1\ndisks = []\nspares = {spares:?}"
    );
    let config = parse_config(&(create_text_with_disks(60, "") + &node)).unwrap();
    assert_eq!(config.admission.permits, 160);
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
        let is_named = ["webhooks", "remotes"].contains(&section.as_str());
        let section = if is_named { section + ".NAME" } else { section };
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
        ("[cluster]", "[cluster]\ndownload_drain_timeout = '1h'", Some("cluster")),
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

#[test]
fn pasted_character_is_named_in_the_error() {
    for (original, replacement, expected) in [
        ("permits = 32", "permits =\u{a0}32", "the no-break space U+00A0"),
        ("permits = 32", "\u{a0}permits = 32", "line 7: \\u{a0}permits"),
        ("permits = 32", "per\u{ad}mits = 32", "the invisible character U+00AD"),
        ("[admission]", "\u{feff}[admission]", "the byte order mark U+FEFF"),
        ("[admission]", "```toml\n[admission]", "Markdown code fence"),
        ("\"1m 5s\"", "\u{201c}1m 5s\u{201d}", "the typographic quote U+201C"),
        ("\"write\"", "\"write\u{200b}\"", "the invisible character U+200B"),
        ("secret = { file", "secret\u{202f}= { file", "the no-break space U+202F"),
        ("host-c", "host\u{2013}c", "the typographic dash U+2013"),
        ("host-c", "host-c ", "contains a space"),
        ("host-c", "host-\u{441}", "the non-ASCII character U+0441"),
    ] {
        let message = parse_config(&VALID_TEXT.replacen(original, replacement, 1)).unwrap_err();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn near_miss_loads_and_is_listed_with_its_cause() {
    use Severity::{Error, ErrorUntilStored, Warning};
    let text = VALID_TEXT.replace("name = \"a\"", "name = \"a\"\nrack = 'rack1'");
    let text = text.replace("name = \"c\"", "name = \"c\"\nrack = 'rack2'");
    assert!(parse_config(&text).unwrap().list_near_misses().is_empty());
    let rack_error = ErrorUntilStored(NodeId(2));
    for (original, replacement, expected_severity, expected_text) in [
        ("rack2", "Rack1", rack_error, "spelling from nodes[0].rack = \"rack1\""),
        ("rack2", "rack2 ", rack_error, "has a space"),
        ("rack2", "rack1\u{a0}", rack_error, "no-break space U+00A0, and differs"),
        ("rack2", "", rack_error, "is empty"),
        ("name = \"c\"", "name = \"A\"", Warning, "nodes[0].name"),
        ("host-c", "Host-A.", Error, "nodes[0].host"),
        ("host-c", "FD00:0::2", Error, "nodes[1].host"),
        ("host-c", "10.0.0.010", Error, "leading zeros"),
        ("relative", "/d3 ", Error, "nodes[0].disks[3] = \"/d3 \": has a space"),
        ("relative", " /d3", Error, "has a space"),
        ("relative", "/d3\u{200e}", Error, "U+200E"),
        ("relative", "~/d3", Error, "only a shell"),
        ("relative", "/D0", Error, "spelling from nodes[0].disks[0]"),
        ("relative", "/d1/d3", Error, "is inside nodes[0].disks[1]"),
        ("render.key", "secrets\\\\render.key", Error, "separated by '/'"),
        ("[s3]", "[s3]\naudit_file = 'audit.jsonl '", Error, "s3.audit_file"),
        ("[s3]", "[s3]\ndomains = ['s3.example.']", Error, "matches no request"),
        ("masters", "Masters", Error, "matches no bucket"),
        ("scratch-*", "scratch_*", Error, "matches no bucket"),
        ("scratch-*", "scratch//show-a/*", Warning, "empty path segment"),
        ("scratch-*", "scratch/show-a/ *", Warning, "has a space"),
        ("scratch-*", "scratch/show\u{a0}a/*", Warning, "U+00A0"),
    ] {
        let config = parse_config(&text.replacen(original, replacement, 1)).unwrap();
        let near_misses = config.list_near_misses();
        let [near_miss] = &near_misses[..] else { panic!("{replacement:?}: {near_misses:?}") };
        assert_eq!(near_miss.severity, expected_severity, "{near_miss}");
        assert!(near_miss.to_string().contains(expected_text), "{near_miss}");
    }
}

#[test]
fn usual_values_are_no_near_misses() {
    for (original, replacement) in [
        ("relative", "/mnt/Disk 3"),
        ("relative", "/d10"),
        ("scratch-*", "*"),
        ("scratch-*", "s*/Show A/Am\u{e9}lie *"),
        ("host-c", "hosta"),
    ] {
        let config = parse_config(&VALID_TEXT.replacen(original, replacement, 1)).unwrap();
        let near_misses = config.list_near_misses();
        assert!(near_misses.is_empty(), "{near_misses:?}");
    }
}

#[test]
fn spellings_of_one_rack_have_one_normalized_name() {
    for name in ["RACK1", " rack 1", "rack-01", "ra\u{200b}ck_1", "r\u{430}ck1", "rack\u{ff11}"] {
        assert_eq!(normalize_rack_name(name), "rack1", "{name:?}");
    }
    for names in [["rack1", "rack10"], ["r1-11", "r11-1"], ["rack", "rack0"], ["r1 1", "r11"]] {
        assert_ne!(normalize_rack_name(names[0]), normalize_rack_name(names[1]));
    }
}
