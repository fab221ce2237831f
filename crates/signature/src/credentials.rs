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

        let signed_headers = join_header_names(headers);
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
        let host = uri.authority().map_or("", |authority| authority.as_str());
        let mut request = Request::builder().method(method).uri(uri).header(HOST, host).body(())?;
        self.presign_request(&mut request, time, lifetime)?;
        Ok(request.into_parts().0.uri)
    }

    /// Adds a signature to the query of `request`, valid from `time` for `lifetime`. It covers every
    /// header, which must include `host`, but not the body.
    pub fn presign_request<B>(
        &self,
        request: &mut Request<B>,
        time: SystemTime,
        lifetime: Duration,
    ) -> Result<(), http::Error> {
        let signer = Signer::new(&self.secret_key, &self.region, time);
        let (uri, signed_headers) = (request.uri(), join_header_names(request.headers()));
        let unsigned_uri: Uri = format!(
            "{uri}{}X-Amz-Algorithm={ALGORITHM}&X-Amz-Credential={}&X-Amz-Date={}\
             &X-Amz-Expires={}&X-Amz-SignedHeaders={}",
            if uri.query().is_some() { '&' } else { '?' },
            encode_component(format!("{}/{}", self.access_key, signer.get_scope())),
            signer.get_timestamp(),
            lifetime.as_secs(),
            encode_component(&signed_headers),
        )
        .parse()?;
        let signature = signer.sign_request(&CanonicalRequest {
            method: request.method(),
            path: unsigned_uri.path(),
            query: unsigned_uri.query().unwrap_or_default(),
            headers: request.headers(),
            signed_headers: &signed_headers,
            payload_hash: payload::UNSIGNED,
        });
        *request.uri_mut() = format!("{unsigned_uri}&X-Amz-Signature={signature}").parse()?;
        Ok(())
    }
}

fn join_header_names(headers: &HeaderMap) -> String {
    let mut names: Vec<_> = headers.keys().map(|name| name.as_str()).collect();
    names.sort_unstable();
    names.join(";")
}
