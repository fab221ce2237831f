//! Drives a handshake of rustls, and takes over its keys.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use ring::digest::{Context, SHA256};
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::pki_types::ServerName;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{
    ClientConfig, ConnectionTrafficSecrets, Error, ExtractedSecrets, ServerConfig,
    SupportedCipherSuite,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::record::{HEADER_SIZE, RecordCipher, parse_record_size, split_secrets};

/// Bounds the records of one handshake message, which rustls limits to 64 KiB of content.
const MAX_INPUT_SIZE: usize = 128 << 10;

/// The state that outlives the handshake, which derives the keys for a key update.
pub(crate) enum Session {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl Session {
    fn get_cipher_suite(&self) -> SupportedCipherSuite {
        match self {
            Self::Client(connection) => connection.negotiated_cipher_suite(),
            Self::Server(connection) => connection.negotiated_cipher_suite(),
        }
    }

    /// Returns how many records one key may encrypt.
    pub fn get_record_limit(&self) -> u64 {
        match self.get_cipher_suite() {
            SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit,
            SupportedCipherSuite::Tls13(suite) => suite.common.confidentiality_limit,
        }
    }

    pub fn create_cipher(
        &self,
        secrets: (u64, ConnectionTrafficSecrets),
    ) -> Result<RecordCipher, Error> {
        RecordCipher::new(secrets, self.get_cipher_suite().tls13().is_some())
    }

    /// Fails in TLS 1.2, which has no key update.
    pub fn derive_write_cipher(&mut self) -> Result<RecordCipher, Error> {
        let secrets = match self {
            Self::Client(connection) => connection.update_tx_secret(),
            Self::Server(connection) => connection.update_tx_secret(),
        };
        self.create_cipher(secrets?)
    }

    /// Fails in TLS 1.2, which has no key update.
    pub fn derive_read_cipher(&mut self) -> Result<RecordCipher, Error> {
        let secrets = match self {
            Self::Client(connection) => connection.update_rx_secret(),
            Self::Server(connection) => connection.update_rx_secret(),
        };
        self.create_cipher(secrets?)
    }

    /// Returns a digest of the client's and the server's first traffic key.
    pub fn compute_channel_binding(&self, secrets: &ExtractedSecrets) -> Result<[u8; 32], Error> {
        let mut context = Context::new(&SHA256);
        context.update(b"barrow channel binding");
        let directions = match self {
            Self::Client(_) => [&secrets.tx, &secrets.rx],
            Self::Server(_) => [&secrets.rx, &secrets.tx],
        };
        for (_, secrets) in directions {
            let (_, key, iv) = split_secrets(secrets)?;
            context.update(key);
            context.update(iv);
        }
        Ok(context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

pub(crate) fn convert_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub(crate) async fn run_client(
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<(Session, ExtractedSecrets)> {
    let mut connection = UnbufferedClientConnection::new(config, name).map_err(convert_error)?;
    run_handshake(&mut connection, socket, |connection, input| {
        connection.process_tls_records(input)
    })
    .await?;
    let (secrets, session) =
        connection.dangerous_into_kernel_connection().map_err(convert_error)?;
    Ok((Session::Client(session), secrets))
}

pub(crate) async fn run_server(
    config: Arc<ServerConfig>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<(Session, ExtractedSecrets)> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    run_handshake(&mut connection, socket, |connection, input| {
        connection.process_tls_records(input)
    })
    .await?;
    let (secrets, session) =
        connection.dangerous_into_kernel_connection().map_err(convert_error)?;
    Ok((Session::Server(session), secrets))
}

/// Reads no byte past the last record of the handshake, so rustls never sees application data.
async fn run_handshake<Connection: Deref<Target = UnbufferedConnectionCommon<Data>>, Data>(
    connection: &mut Connection,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    process_records: for<'c, 'i> fn(
        &'c mut Connection,
        &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Data>,
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // The size of the rest of the record whose header ends `input`.
    let mut unread_size = None;
    let mut failure = None;
    loop {
        let UnbufferedStatus { discard, state } = process_records(connection, &mut input);
        let mut is_blocked = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(record)) => append_record(record, &mut output)?,
            Ok(ConnectionState::TransmitTlsData(state)) => state.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                is_blocked = true
            }
            Ok(_) => failure = failure.or(Some(Error::HandshakeNotComplete)),
            Err(error) => failure = failure.or(Some(error)),
        }
        input.drain(..discard);
        // A failure has queued an alert, which tells the peer the cause.
        if connection.wants_write() || !is_blocked && failure.is_none() {
            continue;
        }
        let sent = async { socket.write_all(&output).await.and(socket.flush().await) }.await;
        output.clear();
        failure.take().map_or(sent, |error| Err(convert_error(error)))?;
        if !connection.is_handshaking() {
            return Ok(());
        }

        // rustls checks each header before the body is awaited, which refuses plain HTTP at once.
        let start = input.len();
        input.resize(start + unread_size.unwrap_or(HEADER_SIZE), 0);
        if input.len() > MAX_INPUT_SIZE {
            return Err(convert_error(rustls::InvalidMessage::HandshakePayloadTooLarge.into()));
        }
        socket.read_exact(&mut input[start..]).await?;
        unread_size = match unread_size {
            None => parse_record_size(&input[start..]).map(|size| size - HEADER_SIZE),
            Some(_) => None,
        };
    }
}

fn append_record<Data>(mut record: EncodeTlsData<Data>, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    loop {
        match record.encode(&mut output[start..]) {
            Err(EncodeError::InsufficientSize(size)) => {
                output.resize(start + size.required_size, 0)
            }
            result => return result.map(drop).map_err(io::Error::other),
        }
    }
}
