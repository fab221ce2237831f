//! The client's side: signing outgoing requests.

use std::time::{Duration, SystemTime};

use http::header::{AUTHORIZATION, HOST};
use http::{HeaderMap, Method, Request, Uri};

use crate::{ALGORITHM, CanonicalRequest, ChunkSigner, Signer, encode_component, payload};

#[derive(Clone)]
pub struct Credentials {
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
}

impl Credentials {
    /// Adds `x-amz-date`, `x-amz-content-sha256` and `authorization`, and `host` from the URI if it
    /// is absent. Every header of `request` is signed. The result signs a streaming payload.
    ///
    /// Fails if the access key, the region or `payload_hash` cannot appear in a header.
    pub fn sign_request<B>(
        &self,
        request: &mut Request<B>,
        payload_hash: &str,
        time: SystemTime,
    ) -> Result<ChunkSigner, http::Error> {
        let signer = Signer::new(&self.secret_key, &self.region, time);
        let authority = request.uri().authority().cloned();
        let headers = request.headers_mut();
        if let Some(authority) = authority {
            headers.entry(HOST).or_insert(authority.as_str().parse()?);
        }
        headers.remove(AUTHORIZATION);
        headers.insert("x-amz-date", signer.get_timestamp().parse()?);
        headers.insert("x-amz-content-sha256", payload_hash.parse()?);

        let mut names: Vec<_> = headers.keys().map(|name| name.as_str()).collect();
        names.sort_unstable();
        let signed_headers = names.join(";");
        let signature = signer.sign_request(&CanonicalRequest {
            method: request.method(),
            path: request.uri().path(),
            query: request.uri().query().unwrap_or_default(),
            headers: request.headers(),
            signed_headers: &signed_headers,
            payload_hash,
        });
        let authorization = format!(
            "{ALGORITHM} Credential={}/{}, SignedHeaders={signed_headers}, Signature={signature}",
            self.access_key,
            signer.get_scope(),
        );
        request.headers_mut().insert(AUTHORIZATION, authorization.parse()?);
        Ok(ChunkSigner::new(signer, signature))
    }

    /// Returns the absolute `uri` with a signature in its query, valid from `time` for `lifetime`.
    pub fn presign_uri(
        &self,
        method: &Method,
        uri: &Uri,
        time: SystemTime,
        lifetime: Duration,
    ) -> Result<Uri, http::Error> {
        let signer = Signer::new(&self.secret_key, &self.region, time);
        let unsigned_uri: Uri = format!(
            "{uri}{}X-Amz-Algorithm={ALGORITHM}&X-Amz-Credential={}&X-Amz-Date={}\
             &X-Amz-Expires={}&X-Amz-SignedHeaders=host",
            if uri.query().is_some() { '&' } else { '?' },
            encode_component(format!("{}/{}", self.access_key, signer.get_scope())),
            signer.get_timestamp(),
            lifetime.as_secs(),
        )
        .parse()?;
        let host = uri.authority().map_or("", |authority| authority.as_str());
        let signature = signer.sign_request(&CanonicalRequest {
            method,
            path: unsigned_uri.path(),
            query: unsigned_uri.query().unwrap_or_default(),
            headers: &HeaderMap::from_iter([(HOST, host.parse()?)]),
            signed_headers: "host",
            payload_hash: payload::UNSIGNED,
        });
        Ok(format!("{unsigned_uri}&X-Amz-Signature={signature}").parse()?)
    }
}
