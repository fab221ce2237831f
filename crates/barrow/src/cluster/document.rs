//! Generates and edits the text of a configuration file.

use std::net::IpAddr;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use barrow_config::{DEFAULT_RPC_PORT, DEFAULT_S3_PORT, NodeConfig};
use barrow_placement::ExpansionNumber;
use toml_edit::{Array, DocumentMut, Item, Key, Table, TableLike, Value, value};

pub const CLUSTER_SECRET_PATH: &str = "secrets/cluster.key";
pub const ADMIN_SECRET_PATH: &str = "secrets/admin.key";

/// The argument of `--set`.
#[derive(Clone)]
pub struct Setting {
    /// The section, any nested tables, and the key.
    path: Vec<Key>,
    value: Value,
}

impl Setting {
    pub fn new(section: &str, key: &str, value: impl Into<Value>) -> Self {
        Self { path: vec![section.into(), key.into()], value: value.into() }
    }

    /// Parses `SECTION.KEY=VALUE`, where `KEY` may have dots. A value that is not TOML, such as
    /// `64MiB`, is a string.
    pub fn parse_argument(text: &str) -> Result<Self> {
        const EXPECTED_FORM: &str = "expected SECTION.KEY=VALUE, such as admission.permits=64";
        let (name, value) = text.split_once('=').context(EXPECTED_FORM)?;
        let path = Key::parse(name.trim()).ok().filter(|path| path.len() >= 2);
        let value = value.trim().parse::<Value>().unwrap_or_else(|_| value.trim().into());
        Ok(Self { path: path.context(EXPECTED_FORM)?, value })
    }
}

pub fn apply_settings(document: &mut DocumentMut, settings: &[Setting]) -> Result<()> {
    for Setting { path, value: new_value } in settings {
        let (key, tables) = path.split_last().expect("a path has a section and a key");
        let mut parent: &mut dyn TableLike = document.as_table_mut();
        for name in tables {
            let mut empty = Table::new();
            empty.set_implicit(true);
            parent = parent.entry(name).or_insert(empty.into()).as_table_like_mut().with_context(
                || {
                    let path = Vec::from_iter(path.iter().map(Key::get)).join(".");
                    format!("--set cannot change {path}; edit the file instead")
                },
            )?;
        }
        parent.insert(key, value(new_value.clone()));
    }
    Ok(())
}

/// Returns the configuration of a new cluster, with a random cluster id and admin key id.
pub fn create_document(
    nodes: &[NodeConfig],
    listen_address: IpAddr,
    uses_tls: bool,
) -> DocumentMut {
    let cluster_id: u128 = rand::random();
    let key_id: u64 = rand::random();
    let tls_section = if uses_tls { "[tls]\ns3 = true\nrpc = true\n\n" } else { "" };
    let text = format!(
        r#"# This file is the same on every node. Relative paths start at its directory.
# After formatting, the cluster id and the names, order, racks and disk counts of the nodes are fixed.
# `barrow cluster expand` adds nodes.

[cluster]
id = "{cluster_id:032x}"
secret = {{ file = "{CLUSTER_SECRET_PATH}" }}
listen_address = "{listen_address}"

{tls_section}[[access_keys]]
id = "BRRW{key_id:016X}"
secret = {{ file = "{ADMIN_SECRET_PATH}" }}
admin = true
"#
    );
    let mut document: DocumentMut = text.parse().expect("the template is valid TOML");
    document["nodes"] = Item::ArrayOfTables(nodes.iter().map(create_node_table).collect());
    document
}

/// Appends `nodes` to the node list, and leaves the rest of the text as it is.
pub fn append_nodes(document: &mut DocumentMut, nodes: &[NodeConfig]) {
    let tables = nodes.iter().map(create_node_table);
    match &mut document["nodes"] {
        Item::Value(Value::Array(array)) => array.extend(tables.map(Table::into_inline_table)),
        Item::ArrayOfTables(array) => array.extend(tables),
        _ => unreachable!("a valid configuration has a list of nodes"),
    }
}

/// Records that the expansions with `numbers` have added created sets.
pub fn append_set_expansions(document: &mut DocumentMut, numbers: Range<ExpansionNumber>) {
    for number in numbers {
        let item = document["cluster"]["set_expansions"].or_insert(Array::new().into());
        item.as_array_mut().expect("a valid configuration has a list").push(i64::from(number));
    }
}

/// Adds `added_count` to `cluster.kept_spares`.
pub fn raise_kept_spares(document: &mut DocumentMut, added_count: usize) -> Result<()> {
    let current = document["cluster"].get("kept_spares").and_then(Item::as_integer);
    let count = current.unwrap_or(0) + added_count as i64;
    let setting = (added_count > 0).then(|| Setting::new("cluster", "kept_spares", count));
    apply_settings(document, setting.as_slice())
}

/// Appends `paths` to the spares of the node with `index`.
pub fn append_spares(
    document: &mut DocumentMut,
    index: usize,
    paths: impl Iterator<Item = String>,
) {
    for path in paths {
        let item = document["nodes"][index]["spares"].or_insert(Array::new().into());
        item.as_array_mut().expect("a valid configuration has a list of spares").push(path);
    }
}

fn create_node_table(node: &NodeConfig) -> Table {
    let mut table = Table::new();
    table["name"] = value(&node.name);
    table["host"] = value(&node.host);
    if (node.s3_port, node.rpc_port) != (DEFAULT_S3_PORT, DEFAULT_RPC_PORT) {
        table["s3_port"] = value(i64::from(node.s3_port));
        table["rpc_port"] = value(i64::from(node.rpc_port));
    }
    if let Some(rack) = &node.rack {
        table["rack"] = value(rack);
    }
    if node.expansion > 0 {
        table["expansion"] = value(i64::from(node.expansion));
    }
    let format_paths = |paths: &[PathBuf]| {
        value(Array::from_iter(paths.iter().map(|path| path.display().to_string())))
    };
    table["disks"] = format_paths(&node.disks);
    if !node.spares.is_empty() {
        table["spares"] = format_paths(&node.spares);
    }
    table
}

/// Returns the S3 and node-to-node ports of `node_count` nodes on one host. The S3 ports come first.
pub fn assign_ports(
    base_port: u16,
    node_count: u16,
) -> Result<impl Iterator<Item = (u16, u16)> + Clone> {
    let last_port = u32::from(base_port) + 2 * u32::from(node_count) - 1;
    ensure!(
        last_port <= u32::from(u16::MAX),
        "--base-port {base_port}: {node_count} nodes need ports up to {last_port}, past 65535"
    );
    Ok((base_port..base_port + node_count).map(move |port| (port, port + node_count)))
}
