//! The call with which commands compare their file's cluster secret with a node's.

use std::time::Duration;

use barrow_config::SecretDigests;
use http::Method;
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;

/// Needs an admin key, because guesses of a secret can be tested on its digest.
#[derive(Serialize, Deserialize)]
pub struct GetSecretDigests;

impl AdminCall for GetSecretDigests {
    const NAME: &str = "secret-digests";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Reply = SecretDigests;
}
