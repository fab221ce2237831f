//! `barrow cluster haproxy`: prints the configuration of one load balancer.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_config::{Config, NodeConfig};
use clap::Args;

use crate::ConfigArgument;

/// The settings that depend on the nodes continue its last section.
const COMMON_SETTINGS: &str = include_str!("haproxy.cfg");
/// The names that Debian's and Red Hat's packages create.
const ROOT_SETTINGS: &str = "log /dev/log local0
    chroot /var/lib/haproxy
    user haproxy
    group haproxy";
const UNPRIVILEGED_SETTINGS: &str = "log stderr local0";
/// A node is silent while a request is queued, and for this long while it stores a buffered body.
const STORE_TIME: Duration = Duration::from_secs(30);
const TIMEOUT_MARGIN: Duration = Duration::from_secs(10);
/// With TLS, HAProxy can only close the connection, which every client takes for a failure.
const OUTAGE_BACKEND: &str = "
# Answers while no node is up. AWS CLI 2 exits with 0 if its connections are closed instead.
backend outage
    mode http
    option httpclose
    http-request return status 503 content-type application/xml string \
\"<Error><Code>ServiceUnavailable</Code><Message>No node is available.</Message></Error>\"
";
const RESOLVERS: &str = "
# A failing resolver leaves the last address in use. A name that DNS denies takes its node out.
resolvers system
    parse-resolv-conf
    hold timeout 24d
    hold refused 24d
    hold other 24d
";
/// 2^64 divided by the golden ratio. Any run of its multiples is spread evenly over all values.
const GOLDEN_STEP: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Args)]
pub struct HaproxyArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// This load balancer's number. Consecutive numbers load the nodes evenly
    #[arg(long, value_name = "NUMBER")]
    instance: u64,
    /// Where clients connect
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    bind: SocketAddr,
    /// The cluster's CA certificate on the load balancer's machine, for health checks over TLS
    #[arg(long, value_name = "FILE", default_value = "/etc/haproxy/barrow-ca.crt")]
    ca_certificate: String,
    /// Tell the nodes each client's address. s3.trusted_proxies must cover the load balancer
    #[arg(long)]
    proxy_protocol: bool,
    /// Confirm that s3.trusted_proxies, if it is set, does not cover this load balancer
    #[arg(long, conflicts_with = "proxy_protocol")]
    no_proxy_protocol: bool,
    /// For an HAProxy that does not start as root: keep its user, and log to standard error
    #[arg(long)]
    unprivileged: bool,
    /// Do not follow changes of the nodes' names in DNS. Needed if they are only in /etc/hosts
    #[arg(long)]
    no_dns: bool,
}

pub fn print_configuration(arguments: HaproxyArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let has_proxies = !config.s3.trusted_proxies.is_empty();
    ensure!(
        has_proxies || !arguments.proxy_protocol,
        "--proxy-protocol: the nodes would refuse the header, because s3.trusted_proxies is empty"
    );
    ensure!(
        !has_proxies || arguments.proxy_protocol || arguments.no_proxy_protocol,
        "s3.trusted_proxies is set: add --proxy-protocol if it covers this load balancer, and \
         --no-proxy-protocol otherwise"
    );
    let path = &arguments.ca_certificate;
    ensure!(
        !path.contains(|character: char| character == '\'' || character.is_control()),
        "--ca-certificate {path:?} contains a single quote or a control character"
    );
    Ok(io::stdout().write_all(format_configuration(&config, &arguments).as_bytes())?)
}

fn format_configuration(config: &Config, arguments: &HaproxyArguments) -> String {
    let mut lines = vec![format!("bind {}", arguments.bind)];
    if config.get_s3_tls().is_some() {
        let path = &arguments.ca_certificate;
        lines.push(format!("default-server check-ssl verify required ca-file '{path}'"));
    } else {
        lines.push("use_backend outage if { nbsrv(barrow) eq 0 }".to_owned());
    }
    let outage_backend = if config.get_s3_tls().is_none() { OUTAGE_BACKEND } else { "" };
    if arguments.proxy_protocol {
        lines.push("default-server send-proxy-v2 check-send-proxy".to_owned());
    }
    let uses_dns = |node: &NodeConfig| !arguments.no_dns && is_qualified_name(&node.host);
    let nodes = Vec::from_iter(config.list_present_entries());
    let (last_nodes, first_nodes) =
        nodes.split_at(choose_first_node(arguments.instance, nodes.len()));
    for node @ NodeConfig { name, host, s3_port, .. } in first_nodes.iter().chain(last_nodes) {
        // HAProxy would take a name's IPv6 address, both from libc and from its own DNS client.
        let (family, preference) = match (config.cluster.listen_address, host.parse::<IpAddr>()) {
            (IpAddr::V4(_), Err(_)) => ("ipv4@", " resolve-prefer ipv4"),
            _ => ("", ""),
        };
        // Without `allow-dup-ip`, HAProxy gives an address to only one of the nodes that share it.
        let resolvers = match uses_dns(node) {
            true => format!(" resolvers system{preference} resolve-opts allow-dup-ip"),
            false => String::new(),
        };
        lines.push(format!("server {name} {family}{host}:{s3_port}{resolvers}"));
    }
    let resolvers = if nodes.into_iter().any(uses_dns) { RESOLVERS } else { "" };
    let silence = config.s3.idle_timeout.max(config.admission.queue_timeout + STORE_TIME);
    let process_settings =
        if arguments.unprivileged { UNPRIVILEGED_SETTINGS } else { ROOT_SETTINGS };
    let common_settings = COMMON_SETTINGS
        .replace("{process_settings}", process_settings)
        .replace("{timeout}", &format!("{}s", (silence + TIMEOUT_MARGIN).as_secs()));
    format!("{common_settings}    {}\n{outage_backend}{resolvers}", lines.join("\n    "))
}

/// `leastconn` sees only its own connections and breaks ties in file order, so a fresh instance
/// uses the first nodes of its list. Random orders would load the nodes too unevenly.
fn choose_first_node(instance: u64, node_count: usize) -> usize {
    ((u128::from(instance.wrapping_mul(GOLDEN_STEP)) * node_count as u128) >> u64::BITS) as usize
}

/// HAProxy's own DNS client ignores search domains, so it cannot follow a short name.
fn is_qualified_name(host: &str) -> bool {
    host.contains('.') && host.parse::<IpAddr>().is_err()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_100_consecutive_instances_load_48_nodes_within_a_quarter_of_the_mean() {
        for first_instance in 0..300 {
            for connection_count in [8, 10, 16, 64] {
                let mut loads = [0.0; 48];
                for instance in first_instance..first_instance + 100 {
                    let first_node = choose_first_node(instance, 48);
                    (0..connection_count).for_each(|index| loads[(first_node + index) % 48] += 1.0);
                }
                let mean = 100.0 * connection_count as f64 / 48.0;
                assert!(loads.iter().all(|load| (load / mean - 1.0).abs() <= 0.25), "{loads:?}");
            }
        }
    }
}
