//! A receiver of events.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::history::ReceivedEvent;

#[derive(Default)]
pub struct Webhook {
    /// The acknowledged events by key.
    pub events: Mutex<BTreeMap<String, Vec<ReceivedEvent>>>,
    pub is_failing: AtomicBool,
}

impl Webhook {
    pub async fn serve_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            connections.spawn(self.clone().serve_connection(stream));
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        let (mut stream, mut line, mut body) = (BufReader::new(stream), String::new(), Vec::new());
        while stream.read_line(&mut line).await? > 0 {
            if let Some(length) = line.to_ascii_lowercase().strip_prefix("content-length:") {
                body.resize(length.trim().parse()?, 0);
            } else if line == "\r\n" {
                stream.read_exact(&mut body).await?;
                let status = match self.is_failing.load(Relaxed) {
                    true => 503,
                    false => self.record_events(&body).map(|()| 200)?,
                };
                let response = format!("HTTP/1.1 {status} -\r\ncontent-length: 0\r\n\r\n");
                stream.write_all(response.as_bytes()).await?;
            }
            line.clear();
        }
        Ok(())
    }

    fn record_events(&self, body: &[u8]) -> Result<()> {
        let message: Value = serde_json::from_slice(body)?;
        for record in message["Records"].as_array().context("the message has no Records")? {
            let get_text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
            let object = &record["s3"]["object"];
            self.events.lock().entry(get_text(&object["key"])).or_default().push(ReceivedEvent {
                name: get_text(&record["eventName"]),
                sequencer: get_text(&object["sequencer"]),
                version_id: get_text(&object["versionId"]),
            });
        }
        Ok(())
    }
}
