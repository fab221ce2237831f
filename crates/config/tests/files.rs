//! The configuration and secret files, as editors and shells save them.

use std::fs;

use barrow_config::{ClusterSecrets, Config, Secret};

const OLD: &str = "the-old-cluster-secret";
const NEW: &str = "the-new-cluster-secret";

fn encode_utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// Saves a configuration and `secret_text` with `encode_text`, and loads the secrets.
fn load_secrets(
    secret_text: &str,
    encode_text: fn(&str) -> Vec<u8>,
) -> Result<ClusterSecrets, String> {
    let mut text = format!("access_keys = []\n[cluster]\nid = '{:032}'\nsecret.file = 'key'\n", 0);
    for name in ["a", "b", "c"] {
        text += &format!("[[nodes]]\nname = '{name}'\nhost = '{name}'\n");
        text += "disks = ['1', '2', '3', '4']\n";
    }
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("cluster.toml"), encode_text(&text)).unwrap();
    fs::write(directory.path().join("key"), encode_text(secret_text)).unwrap();
    let config = Config::load_file(&directory.path().join("cluster.toml"));
    config.and_then(|config| config.load_cluster_secrets()).map_err(|error| error.to_string())
}

#[test]
fn encoding_and_line_ends_change_no_secret() {
    let current = Secret::new(format!("{OLD}\nline2"));
    let expected = ClusterSecrets { current, next: Some(Secret::new(NEW)) };
    let encoders: [fn(&str) -> Vec<u8>; _] = [
        |text| text.into(),
        |text| format!("\u{feff}{text}").into(),
        |text| format!("\n{}\n\n", text.replace('\n', " \r\n")).into(),
        |text| encode_utf16(&text.replace('\n', "\r\n")),
    ];
    for encode_text in encoders {
        assert_eq!(load_secrets(&expected.to_file_text(), encode_text).as_ref(), Ok(&expected));
    }
}

#[test]
fn invalid_file_is_named_with_its_cause() {
    for (text, expected) in [
        (format!("{OLD}\n\nshort"), "at least 16 characters"),
        (format!("{OLD}\n\n{NEW}\n\n{NEW}"), "at most 2 secrets"),
    ] {
        let message = load_secrets(&text, |text| text.into()).unwrap_err();
        assert!(message.contains(expected) && !message.contains(OLD), "{message}");
    }
    let message =
        load_secrets(OLD, |text| [b"\n# caf\xe9\n", text.as_bytes()].concat()).unwrap_err();
    assert!(message.contains("line 2 is not valid UTF-8"), "{message}");
}
