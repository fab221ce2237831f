//! `barrow cluster init` and `barrow cluster up`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use barrow_config::Config;

use crate::configure_cluster;

/// Runs `barrow cluster ARGUMENTS` in `directory`, and checks its exit status and output.
#[track_caller]
fn assert_output(directory: &Path, arguments: &str, exit_code: i32, expected: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_barrow"));
    let output =
        command.current_dir(directory).arg("cluster").args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(exit_code) && text.contains(expected),
        "{arguments}: {}\n{text}",
        output.status
    );
}

#[test]
fn command_finishes_although_its_reader_has_closed_the_pipe() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (_, writer) = std::io::pipe()?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_barrow"));
    command.args("cluster init --hosts store{01..12} --disks /mnt/a".split(' '));
    let output = command.current_dir(&directory).stdout(writer).output()?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

#[test]
fn init_writes_a_secure_configuration_once() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let directory = directory.path();
    let arguments = "init --hosts store{01..12} --disks /mnt/a /mnt/b --hosts-per-rack 3";
    assert_output(directory, arguments, 0, "one rack down, a set loses up to 3");
    let config = Config::load_file(&directory.join("cluster.toml"))?;
    assert!(config.get_s3_tls().is_some() && config.get_rpc_tls().is_some());
    assert!(!config.faults.enabled && config.store.storage.require_mount_point);
    for name in ["secrets/cluster.key", "secrets/admin.key", "tls/ca.key", "tls/nodes/store07.key"]
    {
        assert_eq!(fs::metadata(directory.join(name))?.permissions().mode() & 0o777, 0o600);
    }

    let admin_key = config.load_admin_key()?;
    assert_output(directory, arguments, 2, "exists already");
    assert_eq!(config.load_admin_key()?, admin_key);
    assert_output(directory, "check --offline --config cluster.toml", 0, "Disks: 24");

    let check = "check --offline --config cluster.toml";
    for extension in ["crt", "key"] {
        let [from, to] = [1, 2].map(|index| format!("tls/nodes/store0{index}.{extension}"));
        fs::copy(directory.join(from), directory.join(to))?;
    }
    assert_output(directory, check, 2, "not valid for name \"store02\"");
    fs::write(directory.join("tls/nodes/store01.crt"), "")?;
    assert_output(directory, check, 2, "contains no PEM certificate");
    fs::remove_dir_all(directory.join("tls"))?;
    assert_output(directory, check, 2, "no node has a file");
    Ok(())
}

#[test]
fn invalid_arguments_write_no_file() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for (arguments, expected) in [
        ("init --hosts s{1..5} --disks /d", "not a multiple of the set size 12"),
        ("init --hosts a,b,a --disks /d{1..4}", "duplicates nodes[0].name"),
        ("init --hosts s{1..12} --disks /d --set admission.permit=4", "unknown field `permit`"),
        ("init --hosts s{1..6} --disks /d --nodes-per-host 2", "must contain {node}"),
        ("up --dir . --base-port 65530", "past 65535"),
        ("up --dir . --set s3.min_part_size=large", "s3.min_part_size"),
    ] {
        assert_output(directory.path(), arguments, 2, expected);
    }
    assert_eq!(fs::read_dir(&directory)?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn up_refuses_a_directory_or_port_in_use_and_a_changed_layout() -> Result<()> {
    let cluster = configure_cluster().with_nodes(3).with_disks_per_node(4).start().await?;
    assert_output(cluster.config_path.parent().unwrap(), "up --dir .", 2, "is using");

    let port = Config::load_file(&cluster.config_path)?.nodes[0].s3_port;
    let arguments = format!("up --dir second --base-port {port} --nodes");
    assert_output(cluster.get_directory(), &format!("{arguments} 3"), 2, "Address already in use");
    assert_output(cluster.get_directory(), &format!("{arguments} 4"), 2, "layout cannot change");
    cluster.wait_until_healthy().await
}
