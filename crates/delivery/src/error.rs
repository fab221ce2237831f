//! Why a delivery has failed. Every failure leaves its queue in the outbox.

use barrow_protocol::StoreError;

/// Errors can quote the response of a target, and go into logs and into the replies of status.
const MAX_ERROR_LENGTH: usize = 2048;

pub type TargetResult<T> = Result<T, TargetError>;
pub(crate) type DeliveryResult<T> = Result<T, DeliveryError>;

/// The failure of one request to a webhook or remote. The request may still have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    #[error("{0}")]
    Failed(String),
    /// The target works, and has not applied the request. It may accept those of other keys.
    #[error("{0}")]
    Refused(String),
    /// The remote has not applied a write, because its key has changed since it was read.
    #[error("{0}")]
    Outdated(String),
    /// The target has asked for fewer requests.
    #[error("{0}")]
    Throttled(String),
    #[error("the remote no longer has the multipart upload")]
    NoSuchUpload,
}

#[derive(Debug, thiserror::Error)]
pub enum DeliveryError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Target(#[from] TargetError),
    /// A write that must not overtake a later one has failed, and may still take effect.
    #[error(transparent)]
    Unsettled(TargetError),
    /// The configuration of this node lacks the target, or does not permit the bucket.
    #[error("{0}")]
    Unconfigured(String),
    /// The remote's bucket or a copy in it is not as required.
    #[error("{0}")]
    Mismatch(String),
    #[error("another node has taken over the queue")]
    ClaimLost,
}

impl DeliveryError {
    /// Returns whether the failure is no sign that other keys will fail.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Target(TargetError::Refused(_) | TargetError::Outdated(_))
                | Self::Mismatch(_)
                | Self::Store(StoreError::ObjectLost { .. })
        )
    }

    /// A remote that cancels a slow body closes its connection, so its answer may not arrive.
    pub(crate) fn may_be_congestion(&self) -> bool {
        matches!(
            self,
            Self::Target(TargetError::Failed(_) | TargetError::Throttled(_)) | Self::Unsettled(_)
        )
    }

    pub(crate) fn format_excerpt(&self) -> String {
        self.to_string().chars().take(MAX_ERROR_LENGTH).collect()
    }

    /// A remote that refuses or throttles a write has not applied it.
    pub(crate) fn from_write(error: TargetError) -> Self {
        match error {
            TargetError::Refused(_) | TargetError::Outdated(_) | TargetError::Throttled(_) => {
                Self::Target(error)
            }
            _ => Self::Unsettled(error),
        }
    }
}
