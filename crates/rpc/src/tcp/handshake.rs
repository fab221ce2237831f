//! Mutual authentication of a new connection.
//!
//! ```text
//! client -> server   hello
//! server -> client   hello, proof of its newest secret, proof of its oldest secret
//! client -> server   proof of the newest secret that both have
//! ```
//!
//! A proof is an HMAC, keyed with a cluster secret, of the prover's role and both hellos. The
//! hellos contain fresh nonces, so a proof cannot be replayed. Under TLS it also covers a value
//! derived from the session's keys, so it cannot be relayed through another session.
//!
//! A hello names the range of cluster versions that its node accepts, and the two ranges must
//! overlap. The layout of a hello is the same in all versions from 2. Each side adopts the other's
//! write version, so a node that has missed an upgrade learns of it before its first call.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use barrow_tls::TlsStream;
use barrow_types::version::ClusterVersion;
use barrow_types::{ClusterId, NodeId};
use bytes::{Buf, BufMut};
use hmac::{Hmac, KeyInit, Mac};
use rustls::pki_types::ServerName;
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;

use super::TcpOptions;
use super::connection::{Connection, ConnectionKind, connect_socket};
use super::credentials::{Authentication, CredentialStore, Credentials, SharedSecret};
use super::directory::Endpoint;

const MAGIC: [u8; 6] = *b"barrow";
/// The protocol of release 0.1.0, whose hello names one version instead of a range.
const UNNEGOTIATED_VERSION: u16 = 1;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const PROOF_SIZE: usize = 32;

type PendingSocket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

#[derive(Debug, thiserror::Error)]
pub(super) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no handshake within {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    #[error("the peer does not speak the node-to-node protocol, or its tls.rpc setting differs")]
    Protocol,
    #[error("the peer has protocol version 1 (release 0.1.0), and must be upgraded")]
    UnnegotiatedVersion,
    #[error("the peer accepts protocol versions {peer:?}, but this node accepts {local:?}")]
    Version { peer: RangeInclusive<u16>, local: RangeInclusive<u16> },
    #[error("the peer's configuration has a different {0}")]
    Mismatch(&'static str),
}

/// What each side states about itself. On the wire it follows the magic.
#[derive(Clone, Copy)]
pub(super) struct Hello {
    /// The node's write version. A peer without it could not read what the node sends.
    oldest_version: u16,
    pub(super) newest_version: u16,
    pub(super) kind: ConnectionKind,
    pub(super) node: NodeId,
    /// Changes each time the node's process starts.
    pub(super) instance_id: u64,
    cluster_id: ClusterId,
    /// Of the first epoch, so that nodes connect whichever expansions they know of.
    map_digest: [u8; 32],
    nonce: u128,
}

impl Hello {
    /// Without the magic and `oldest_version`.
    const SIZE: usize = 2 + 1 + 4 + 8 + 16 + 32 + 16;

    fn to_bytes(self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u16(self.oldest_version);
        bytes.put_u16(self.newest_version);
        bytes.put_u8(self.kind as u8);
        bytes.put_u32(self.node.0);
        bytes.put_u64(self.instance_id);
        bytes.put_slice(&self.cluster_id.0);
        bytes.put_slice(&self.map_digest);
        bytes.put_u128(self.nonce);
        bytes
    }

    async fn read_from(socket: &mut PendingSocket) -> Result<Self, HandshakeError> {
        let [magic @ .., version_high, version_low] = read_array::<8>(socket).await?;
        let oldest_version = u16::from_be_bytes([version_high, version_low]);
        if magic != MAGIC {
            return Err(HandshakeError::Protocol);
        } else if oldest_version == UNNEGOTIATED_VERSION {
            return Err(HandshakeError::UnnegotiatedVersion);
        }
        let mut bytes = &read_array::<{ Self::SIZE }>(socket).await?[..];
        let newest_version = bytes.get_u16();
        let kind = match bytes.get_u8() {
            0 => ConnectionKind::Control,
            1 => ConnectionKind::Stream,
            _ => return Err(HandshakeError::Protocol),
        };
        Ok(Self {
            oldest_version,
            newest_version,
            kind,
            node: NodeId(bytes.get_u32()),
            instance_id: bytes.get_u64(),
            cluster_id: ClusterId(std::array::from_fn(|_| bytes.get_u8())),
            map_digest: std::array::from_fn(|_| bytes.get_u8()),
            nonce: bytes.get_u128(),
        })
    }
}

#[derive(Clone, Copy)]
pub(super) enum Role {
    Client = 0,
    Server = 1,
}

/// Everything that the proofs of both sides cover.
struct Transcript(Vec<u8>);

impl Transcript {
    fn new(socket: &PendingSocket, client_hello: Hello, server_hello: Hello) -> Self {
        let mut bytes = [client_hello.to_bytes(), server_hello.to_bytes()].concat();
        if let Either::Right(stream) = socket {
            bytes.extend(stream.get_channel_binding());
        }
        Self(bytes)
    }

    fn create_mac(&self, secret: &SharedSecret, role: Role) -> Hmac<Sha256> {
        let mac = Hmac::<Sha256>::new_from_slice(secret.value.expose_value().as_bytes())
            .expect("HMAC accepts keys of any length");
        mac.chain_update(&self.0).chain_update([role as u8])
    }

    fn compute_proof(&self, secret: &SharedSecret, role: Role) -> [u8; PROOF_SIZE] {
        self.create_mac(secret, role).finalize().into_bytes().into()
    }

    /// Returns the first of `secrets` for which the peer, in `role`, has sent one of `proofs`.
    fn find_proven_secret(
        &self,
        secrets: [Arc<SharedSecret>; 2],
        role: Role,
        proofs: &[[u8; PROOF_SIZE]],
    ) -> Result<Arc<SharedSecret>, HandshakeError> {
        let is_proven = |secret: &Arc<SharedSecret>| {
            proofs.iter().any(|proof| self.create_mac(secret, role).verify_slice(proof).is_ok())
        };
        secrets.into_iter().find(is_proven).ok_or(HandshakeError::Mismatch("cluster.secret"))
    }
}

/// Opens and accepts the connections of one node. Both return the peer's authenticated hello.
pub(super) struct Authenticator {
    /// Its secrets and certificate are only the initial values of `credentials`.
    pub(super) options: TcpOptions,
    pub(super) credentials: CredentialStore,
    instance_id: u64,
    map_digest: [u8; 32],
}

impl Authenticator {
    pub(super) fn new(options: TcpOptions) -> Self {
        Self {
            credentials: CredentialStore::new(&options.secrets, options.tls.clone()),
            instance_id: rand::random(),
            map_digest: options.map.compute_digest(),
            options,
        }
    }

    pub(super) async fn open_connection(
        &self,
        endpoint: &Endpoint,
        kind: ConnectionKind,
    ) -> Result<(Connection, Hello), HandshakeError> {
        // Boxed, so that the futures of callers that reuse a connection stay small.
        let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(self.run_client(endpoint, kind)));
        handshake.await.map_err(|_| HandshakeError::Timeout)?
    }

    pub(super) async fn accept_connection(
        &self,
        stream: TcpStream,
    ) -> Result<(Connection, Hello), HandshakeError> {
        let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(self.run_server(stream)));
        handshake.await.map_err(|_| HandshakeError::Timeout)?
    }

    /// Returns the newest cluster version of the peer's program, or `None` if the peer sends no
    /// hello. It authenticates neither side, so that neither adopts the version of the other.
    pub(super) async fn probe_newest_version(&self, endpoint: &Endpoint) -> Option<u16> {
        let hello = self.create_hello(ConnectionKind::Control).to_bytes();
        // Release 0.1.0 answers only a hello of its own version, which lacks `newest_version`.
        let fields = [0; Hello::SIZE - size_of::<u16>()];
        let unnegotiated_hello =
            [&MAGIC[..], &UNNEGOTIATED_VERSION.to_be_bytes(), &fields].concat();
        for hello in [hello, unnegotiated_hello] {
            let (mut socket, _) = self.open_socket(endpoint).await.ok()?;
            write_message(&mut socket, &hello).await.ok()?;
            match Hello::read_from(&mut socket).await {
                Ok(reply) => return Some(reply.newest_version),
                Err(HandshakeError::UnnegotiatedVersion) => return Some(UNNEGOTIATED_VERSION),
                Err(_) => {}
            }
        }
        None
    }

    /// Also returns the secrets that belong to the socket's TLS identity.
    async fn open_socket(
        &self,
        endpoint: &Endpoint,
    ) -> io::Result<(PendingSocket, [Arc<SharedSecret>; 2])> {
        let stream = connect_socket(endpoint.resolver.resolve_addresses().await?).await?;
        stream.set_nodelay(true)?;
        let Credentials { secrets, tls } = self.credentials.get_credentials();
        let socket = match tls {
            None => Either::Left(stream),
            Some(tls) => {
                let name = ServerName::try_from(endpoint.host.clone()).map_err(io::Error::other)?;
                let config = tls.client_config.clone();
                Either::Right(Box::new(TlsStream::connect(config, name, stream).await?))
            }
        };
        Ok((socket, secrets))
    }

    async fn run_client(
        &self,
        endpoint: &Endpoint,
        kind: ConnectionKind,
    ) -> Result<(Connection, Hello), HandshakeError> {
        let (mut socket, secrets) = self.open_socket(endpoint).await?;
        let client_hello = self.create_hello(kind);
        write_message(&mut socket, &client_hello.to_bytes()).await?;
        let server_hello = Hello::read_from(&mut socket).await?;
        self.check_hello(&server_hello)?;
        if server_hello.node != endpoint.node {
            return Err(HandshakeError::Mismatch("node at this address"));
        }
        let transcript = Transcript::new(&socket, client_hello, server_hello);
        let proofs = [read_array(&mut socket).await?, read_array(&mut socket).await?];
        let secret = transcript.find_proven_secret(secrets, Role::Server, &proofs)?;
        write_message(&mut socket, &transcript.compute_proof(&secret, Role::Client)).await?;
        self.adopt_write_version(&server_hello)?;
        Ok((finish_connection(socket, kind, Role::Client, secret)?, server_hello))
    }

    async fn run_server(&self, stream: TcpStream) -> Result<(Connection, Hello), HandshakeError> {
        stream.set_nodelay(true)?;
        let Credentials { secrets, tls } = self.credentials.get_credentials();
        let mut socket = match tls {
            None => Either::Left(stream),
            Some(tls) => {
                Either::Right(Box::new(TlsStream::accept(tls.server_config.clone(), stream).await?))
            }
        };
        let client_hello = Hello::read_from(&mut socket).await?;
        let server_hello = self.create_hello(client_hello.kind);
        let transcript = Transcript::new(&socket, client_hello, server_hello);
        let mut reply = server_hello.to_bytes();
        reply.extend(secrets.iter().flat_map(|it| transcript.compute_proof(it, Role::Server)));
        // The reply precedes the check, so that the client too can report what differs.
        write_message(&mut socket, &reply).await?;
        self.check_hello(&client_hello)?;
        let proof = read_array(&mut socket).await?;
        let secret = transcript.find_proven_secret(secrets, Role::Client, &[proof])?;
        self.adopt_write_version(&client_hello)?;
        Ok((finish_connection(socket, client_hello.kind, Role::Server, secret)?, client_hello))
    }

    fn adopt_write_version(&self, authenticated: &Hello) -> io::Result<()> {
        let write = authenticated.oldest_version;
        let version = ClusterVersion { required: write, write };
        self.options.versions.merge_version(version).map_err(io::Error::other)
    }

    fn create_hello(&self, kind: ConnectionKind) -> Hello {
        Hello {
            oldest_version: self.options.versions.get_write_version(),
            newest_version: self.options.versions.get_newest_version(),
            kind,
            node: self.options.local_node,
            instance_id: self.instance_id,
            cluster_id: self.options.map.cluster_id,
            map_digest: self.map_digest,
            nonce: rand::random(),
        }
    }

    fn check_hello(&self, hello: &Hello) -> Result<(), HandshakeError> {
        let versions = &self.options.versions;
        let local = versions.get_cluster_version().required..=versions.get_newest_version();
        let peer = hello.oldest_version..=hello.newest_version;
        if peer.start().max(local.start()) > peer.end().min(local.end()) {
            Err(HandshakeError::Version { peer, local })
        } else if hello.cluster_id != self.options.map.cluster_id {
            Err(HandshakeError::Mismatch("cluster.id"))
        } else if hello.map_digest != self.map_digest {
            Err(HandshakeError::Mismatch("layout of nodes and disks"))
        } else {
            Ok(())
        }
    }
}

fn finish_connection(
    socket: PendingSocket,
    kind: ConnectionKind,
    role: Role,
    secret: Arc<SharedSecret>,
) -> io::Result<Connection> {
    let authentication = Authentication { secret, time: Instant::now() };
    match socket {
        Either::Left(stream) => {
            kind.configure_socket(&stream, role)?;
            Ok(Connection::new(Box::new(stream), kind, authentication))
        }
        Either::Right(stream) => {
            kind.configure_socket(stream.get_socket(), role)?;
            Ok(Connection::new(stream, kind, authentication))
        }
    }
}

async fn write_message(socket: &mut PendingSocket, message: &[u8]) -> io::Result<()> {
    socket.write_all(message).await?;
    socket.flush().await
}

async fn read_array<const SIZE: usize>(socket: &mut PendingSocket) -> io::Result<[u8; SIZE]> {
    let mut array = [0; SIZE];
    socket.read_exact(&mut array).await?;
    Ok(array)
}
