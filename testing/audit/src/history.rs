//! The record of a run: one [`Event`] per line of JSON.

use std::collections::BTreeSet;
use std::ops::Range;

use barrow_client::Content;
use barrow_types::ObjectKey;
use crc_fast::{CrcAlgorithm, Digest as Crc};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

/// Microseconds since the start of the run. No two readings of the clock are equal.
pub type Time = i64;
pub const SECOND: Time = 1_000_000;

/// Indexes of nodes. A node has one disk of each set, so for a given key they also name disks.
pub type Nodes = BTreeSet<usize>;

/// Exists throughout the run. All other buckets start absent.
pub const BUCKET: &str = "masters";

/// The `garbage.grace_period` of the cluster. It is short, so that deletion races with the load.
pub const GRACE_PERIOD: Time = SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Call(Box<Call>),
    /// For the reader. No check depends on it.
    Fault {
        time: Time,
        description: String,
    },
    /// The disks of `nodes` were emptied or rolled back during `period`.
    StateLoss {
        period: Range<Time>,
        nodes: Nodes,
    },
    /// These shards of every part of an object were deleted.
    ShardLoss {
        key: ObjectKey,
        shard_indexes: BTreeSet<usize>,
    },
    /// The holders in the register of an object. No disk has lost files since its publication, and
    /// the disks that lost state before had caught up by then.
    Holders {
        key: ObjectKey,
        recorded: Nodes,
        files: Files,
    },
    /// The holders in the register of an object that was current before and after its files were
    /// listed, under random faults.
    SampledHolders {
        object: ObjectFiles,
        recorded: Nodes,
    },
    /// A part of a current object has fewer than 8 shards left.
    ObjectLoss(ObjectFiles),
    /// With all 12 disks serving, the status showed fewer than 8 shards of a part of an open upload.
    UploadLoss {
        time: Time,
        upload_id: String,
    },
    /// A Complete and its competitor overlapped in time.
    Race {
        competitor: Competitor,
        has_complete_won: bool,
    },
    Status(Status),
    /// The cluster got time to repair itself after all faults had ended.
    Recovery {
        period: Range<Time>,
        is_healthy: bool,
    },
    Overload(Overload),
    /// A reply about the versions of a key was compared with all earlier ones.
    VersionCheck {
        violation: Option<String>,
    },
    /// The first site had reported this version as `COMPLETED`, and all its nodes were killed since.
    CompletedVersion {
        key: String,
        version_id: String,
        /// Why the second site does not have its bytes.
        defect: Option<String>,
    },
    Deliveries(KeyDeliveries),
    /// A node panicked or exited by itself.
    Crash {
        node: usize,
        message: String,
    },
}

/// One key of a bucket with replication and events, after the faults. No client deletes a version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyDeliveries {
    pub key: String,
    /// The ids of its objects, oldest first.
    pub versions: Vec<String>,
    /// The id of the source of each object at the second site, oldest first.
    pub copies: Vec<String>,
    /// In the order of arrival, with repetitions.
    pub events: Vec<ReceivedEvent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceivedEvent {
    pub name: String,
    pub sequencer: String,
    pub version_id: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Competitor {
    Abort,
    OtherComplete,
    IdenticalComplete,
    Reupload,
}

impl Competitor {
    pub const ALL: [Self; 4] =
        [Self::Abort, Self::OtherComplete, Self::IdenticalComplete, Self::Reupload];
}

/// One attempt of one request. A retry is another call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub start: Time,
    pub end: Time,
    pub node: usize,
    /// For a listing, the prefix. For a bucket operation, the only key that the bucket ever has.
    pub key: ObjectKey,
    pub request: Request,
    pub reply: Reply,
    /// Whether the faults of the moment oblige the store to give a definite answer.
    pub needs_answer: bool,
    /// What the disks had of the request's parts just after the reply.
    pub files: Option<Files>,
}

impl Call {
    pub fn is_success(&self) -> bool {
        self.reply.error.is_none()
    }

    pub fn get_code(&self) -> &str {
        self.reply.error.as_ref().map_or("OK", |error| &error.code)
    }

    /// Returns whether the request may take effect at any time after its start, or never.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self.get_code(), "InternalError" | "InternalServerError" | "Transport" | "Timeout")
    }

    /// Returns whether the reply says nothing about the key.
    pub fn is_retryable(&self) -> bool {
        self.is_outcome_unknown()
            || matches!(
                self.get_code(),
                "Connect" | "ServiceUnavailable" | "SlowDown" | "InsufficientStorage"
            )
    }

    /// Returns the latest time at which the request took effect, or `None` if it never does.
    pub fn get_effect_deadline(&self) -> Option<Time> {
        if self.is_outcome_unknown() {
            Some(Time::MAX)
        } else {
            self.is_success().then_some(self.end)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Put {
        body: Body,
        condition: Option<Condition>,
    },
    Get {
        range: Option<Range<u64>>,
    },
    Head,
    List,
    Delete,
    CreateUpload,
    UploadPart {
        upload_id: String,
        number: u32,
        body: Body,
    },
    ListParts {
        upload_id: String,
    },
    /// Lists `parts` under the numbers 1, 2 and so on.
    Complete {
        upload_id: String,
        parts: Vec<Body>,
        condition: Option<Condition>,
    },
    Abort {
        upload_id: String,
    },
    CreateBucket,
    DeleteBucket,
}

impl Request {
    pub const GET_WHOLE: Self = Self::Get { range: None };

    pub fn get_upload_id(&self) -> Option<&str> {
        match self {
            Self::UploadPart { upload_id, .. }
            | Self::ListParts { upload_id }
            | Self::Complete { upload_id, .. }
            | Self::Abort { upload_id } => Some(upload_id),
            _ => None,
        }
    }

    /// Returns the parts that the request stores or publishes.
    pub fn get_parts(&self) -> &[Body] {
        match self {
            Self::Put { body, .. } | Self::UploadPart { body, .. } => std::slice::from_ref(body),
            Self::Complete { parts, .. } => parts,
            _ => &[],
        }
    }

    /// Returns the ETag that S3 defines for the object that the request publishes.
    pub fn compute_object_etag(&self) -> Option<String> {
        match self {
            Self::Put { body, .. } => Some(body.md5.clone()),
            Self::Complete { parts, .. } => {
                let digests: String = parts.iter().map(|part| part.md5.as_str()).collect();
                let md5 = Md5::digest(hex::decode(digests).ok()?);
                Some(format!("{}-{}", hex::encode(md5), parts.len()))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    IfNoneMatch,
    IfMatch(String),
}

/// Bytes that a check can generate again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub seed: u64,
    pub size: u64,
    pub md5: String,
}

impl Body {
    pub fn new(seed: u64, size: u64) -> Self {
        Self { seed, size, md5: hex::encode(Md5::digest(Content::new(seed, size).to_bytes())) }
    }

    pub fn get_content(&self) -> Content {
        Content::new(self.seed, self.size)
    }
}

/// ETags have no quotes. A GET that breaks off has an `error` beside what it received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Reply {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Failure>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etag: Option<String>,
    /// The length that HEAD declared, or that GET received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// The digest, by [`create_hasher`], of what GET received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crc: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upload_id: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub entries: Vec<ListEntry>,
}

pub fn create_hasher() -> Crc {
    Crc::new(CrcAlgorithm::Crc64Nvme)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListEntry {
    /// A key or a part number.
    pub name: String,
    pub etag: String,
    pub size: u64,
}

/// The result of reading the disks' directories directly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Files {
    pub end: Time,
    /// For each part, the disks with a shard file of full length.
    pub part_holders: Vec<Nodes>,
    /// The disks with every part and the same manifest.
    pub object_holders: Nodes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectFiles {
    pub key: ObjectKey,
    pub etag: String,
    pub files: Files,
}

/// One answer of `barrow admin status`, and the facts to compare it with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub time: Time,
    pub exit_code: i32,
    pub degraded_objects: usize,
    /// Nodes that were dead or paused for the whole command.
    pub stopped_node_count: usize,
    /// Objects that still lacked files after the command, while no client or fault was active.
    pub incomplete_keys: Vec<String>,
    pub has_lost_object: bool,
}

/// Simultaneous UploadPart requests to one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overload {
    pub permits: usize,
    pub queue_limit: usize,
    pub queue_timeout: Time,
    /// The node's own metrics.
    pub peak_permits: usize,
    pub peak_queue_depth: usize,
    pub attempts: Vec<OverloadAttempt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OverloadAttempt {
    pub period: Range<Time>,
    /// From `100 Continue` until the client sent the rest of its body. `None` if the node never
    /// asked for the body, of which the client then sent nothing.
    pub body_period: Option<Range<Time>>,
    pub code: String,
}
