//! The calls under `/_barrow/`.

use bytes::Bytes;

pub struct AdminApi {}

impl AdminApi {
    /// The caller has verified an admin key, except for the health and metrics paths.
    pub(crate) async fn handle_request(&self, _: http::Request<Bytes>) -> http::Response<Bytes> {
        todo!()
    }
}
