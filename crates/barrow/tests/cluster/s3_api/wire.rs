//! A connection on which a test controls every byte.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_testkit::Cluster;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

const IO_TIMEOUT: Duration = Duration::from_secs(60);
pub const CONTINUE: &str = "HTTP/1.1 100 Continue\r\n\r\n";

/// Returns a signed request head. `line` is the method and the path.
pub fn sign_head(cluster: &Cluster, line: &str, headers: &[(&str, &str)]) -> Result<String> {
    sign_head_at(cluster, line, headers, SystemTime::now())
}

pub fn sign_head_at(
    cluster: &Cluster,
    line: &str,
    headers: &[(&str, &str)],
    time: SystemTime,
) -> Result<String> {
    let (method, path) = line.split_once(' ').unwrap();
    let builder = http::Request::builder().method(method).uri(format!("http://localhost{path}"));
    let builder = headers
        .iter()
        .fold(builder, |builder, &(name, value)| builder.header(name, value.as_bytes()));
    let mut request = builder.body(())?;
    let payload_hash = headers.iter().find(|(name, _)| *name == "x-amz-content-sha256");
    let payload_hash = payload_hash.map_or("UNSIGNED-PAYLOAD", |(_, value)| value);
    cluster.credentials.sign_request(&mut request, payload_hash, time)?;
    let mut head = format!("{line} HTTP/1.1\r\n");
    for (name, value) in request.headers() {
        head += &format!("{name}: {}\r\n", str::from_utf8(value.as_bytes())?);
    }
    Ok(head + "\r\n")
}

pub struct RawConnection(BufReader<TcpStream>);

impl RawConnection {
    /// Connects to the first node and sends `text`.
    pub async fn open(cluster: &Cluster, text: &str) -> Result<Self> {
        let address = cluster.nodes[0].endpoint.trim_start_matches("http://");
        let mut connection = Self(BufReader::new(TcpStream::connect(address).await?));
        connection.send_bytes(text.as_bytes()).await?;
        Ok(connection)
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(timeout(IO_TIMEOUT, self.0.write_all(bytes)).await??)
    }

    /// Like [`Self::read_response`], for a response without a body.
    pub async fn read_head(&mut self) -> Result<String> {
        let mut head = String::new();
        while timeout(IO_TIMEOUT, self.0.read_line(&mut head)).await?? > "\r\n".len() {}
        Ok(head)
    }

    /// Returns the next interim or final response, or nothing if the server has closed.
    pub async fn read_response(&mut self) -> Result<String> {
        let mut response = self.read_head().await?;
        let head = response.to_ascii_lowercase();
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let length = length.map_or(Ok(0), str::parse)?;
        timeout(IO_TIMEOUT, (&mut self.0).take(length).read_to_string(&mut response)).await??;
        Ok(response)
    }

    /// Like [`Self::read_response`], but also waits for the last chunk of an early 200.
    pub async fn read_whole_response(&mut self) -> Result<String> {
        let mut response = self.read_response().await?;
        while response.contains("transfer-encoding: chunked")
            && !response.ends_with("\r\n0\r\n\r\n")
        {
            let size = timeout(IO_TIMEOUT, self.0.read_line(&mut response)).await??;
            anyhow::ensure!(size > 0, "the connection closed after {response:?}");
        }
        Ok(response)
    }

    /// Reads until the server closes the connection.
    pub async fn count_remaining_bytes(&mut self) -> Result<u64> {
        Ok(timeout(IO_TIMEOUT, tokio::io::copy(&mut self.0, &mut tokio::io::sink())).await??)
    }

    pub async fn expect_response(&mut self, expected_text: &str) -> Result<String> {
        let response = self.read_response().await?;
        anyhow::ensure!(response.contains(expected_text), "no {expected_text:?} in {response:?}");
        Ok(response)
    }
}
