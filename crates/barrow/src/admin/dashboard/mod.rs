//! `barrow admin dashboard`: a live page on loopback.
//!
//! The page polls this process, which signs the admin calls, so the browser never has the admin
//! key. Every path starts with a random token, because other users of the machine can reach the port.
//! The cluster is queried only while a page is open.

mod history;

use std::convert::Infallible;
use std::fs;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use barrow_admin::calls::{GetClusterStatus, ListUploads};
use bytes::Bytes;
use clap::Args;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST};
use http::uri::Authority;
use http::{Request, StatusCode};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde::Serialize;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use self::history::TrafficHistory;
use super::AdminClient;
use super::status::{StatusReport, fetch_status};
use crate::ConfigArgument;

const MAX_UPLOAD_COUNT: usize = 20_000;
/// The path and content of each script.
const SCRIPTS: [(&str, &str); 10] = [
    ("/chart.js", include_str!("page/chart.js")),
    ("/clock.js", include_str!("page/clock.js")),
    ("/dashboard.js", include_str!("page/dashboard.js")),
    ("/elements.js", include_str!("page/elements.js")),
    ("/format.js", include_str!("page/format.js")),
    ("/hardware.js", include_str!("page/hardware.js")),
    ("/overview.js", include_str!("page/overview.js")),
    ("/redundancy.js", include_str!("page/redundancy.js")),
    ("/uploads.js", include_str!("page/uploads.js")),
    ("/view.js", include_str!("page/view.js")),
];

type Response = http::Response<Full<Bytes>>;

#[derive(Args)]
pub struct DashboardArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The loopback port to serve the page on; 0 selects a free one
    #[arg(long, default_value_t = 8900)]
    port: u16,
}

struct Dashboard {
    /// A slash and the token.
    path_prefix: String,
    config: ConfigArgument,
    /// The contents of the configuration file, and the client that was created from them.
    client: Mutex<(Option<Vec<u8>>, Arc<AdminClient>)>,
    history: Mutex<TrafficHistory>,
}

impl Dashboard {
    /// Returns the rest of `path`, if that starts with the token.
    fn strip_token<'a>(&self, path: &'a str) -> Option<&'a str> {
        let (prefix, rest) = path.split_at_checked(self.path_prefix.len())?;
        bool::from(prefix.as_bytes().ct_eq(self.path_prefix.as_bytes())).then_some(rest)
    }

    /// Follows changes of the configuration file, such as an expansion. An invalid one is skipped.
    async fn load_client(&self) -> Arc<AdminClient> {
        let mut current = self.client.lock().await;
        let contents = fs::read(&self.config.config).ok();
        if contents != current.0
            && let Ok(client) = self.config.create_admin_client()
        {
            *current = (contents, Arc::new(client));
        }
        current.1.clone()
    }
}

pub async fn serve_dashboard(arguments: DashboardArguments) -> Result<()> {
    let config = arguments.config;
    let client = Mutex::new((None, Arc::new(config.create_admin_client()?)));
    let path_prefix = format!("/{:032x}", rand::random::<u128>());
    let dashboard = Arc::new(Dashboard { path_prefix, config, client, history: Mutex::default() });
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, arguments.port)).await;
    let listener =
        listener.with_context(|| format!("cannot listen on --port {}", arguments.port))?;
    println!("The dashboard is at http://{}{}/", listener.local_addr()?, dashboard.path_prefix);
    loop {
        let (socket, _) = listener.accept().await?;
        let dashboard = dashboard.clone();
        let service = service_fn(move |request| {
            let dashboard = dashboard.clone();
            async move { Ok::<_, Infallible>(handle_request(&dashboard, request).await) }
        });
        tokio::spawn(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .serve_connection(TokioIo::new(socket), service),
        );
    }
}

async fn handle_request(dashboard: &Dashboard, request: Request<Incoming>) -> Response {
    if !has_loopback_host(&request) {
        return create_response(StatusCode::FORBIDDEN, "text/plain", "The host must be localhost.");
    }
    let Some(path) = dashboard.strip_token(request.uri().path()) else {
        let message =
            "Open the address that `barrow admin dashboard` has printed. Each start has another.";
        return create_response(StatusCode::FORBIDDEN, "text/plain", message);
    };
    let (client, history) = (&dashboard.load_client().await, &dashboard.history);
    let (content_type, content) = match path {
        "/" => ("text/html", include_str!("page/index.html")),
        "/dashboard.css" => ("text/css", include_str!("page/dashboard.css")),
        "/status.json" => {
            let report = fetch_status(client, &GetClusterStatus { is_sample: true }).await;
            return encode_report(report.map(StatusReport::omit_details));
        }
        "/uploads.json" => {
            return encode_report(
                client.call_cluster(&ListUploads { limit: MAX_UPLOAD_COUNT }).await,
            );
        }
        "/traffic.json" => return encode_report(history.lock().await.fetch_report(client).await),
        path => match SCRIPTS.iter().find(|(script_path, _)| *script_path == path) {
            Some(&(_, script)) => ("text/javascript", script),
            None => return create_response(StatusCode::NOT_FOUND, "text/plain", "Not found."),
        },
    };
    create_response(StatusCode::OK, content_type, content)
}

/// Keeps a web site from reading object names by resolving its own name to loopback.
fn has_loopback_host(request: &Request<Incoming>) -> bool {
    let authority =
        request.headers().get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority
        .is_some_and(|authority| matches!(authority.host(), "localhost" | "127.0.0.1" | "[::1]"))
}

fn encode_report(report: Result<impl Serialize>) -> Response {
    match report.and_then(|report| Ok(serde_json::to_vec(&report)?)) {
        Ok(json) => create_response(StatusCode::OK, "application/json", json),
        Err(error) => create_response(StatusCode::BAD_GATEWAY, "text/plain", format!("{error:#}")),
    }
}

fn create_response(status: StatusCode, content_type: &str, content: impl Into<Bytes>) -> Response {
    http::Response::builder()
        .status(status)
        .header(CONTENT_TYPE, format!("{content_type}; charset=utf-8"))
        .header(CACHE_CONTROL, "no-store")
        .header(
            CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        )
        .body(Full::new(content.into()))
        .expect("the headers are valid")
}
