//! Pins the bytes of every message and record of the current cluster version.
//!
//! postcard names no fields, so a changed type still compiles and passes every test of one build,
//! but another build misreads it. `docs/design/versions.md` has the steps to change a format.

mod sampler;

use std::collections::{BTreeMap, BTreeSet};

use barrow_disk::{
    ActivityRecord, DamageRecord, FailedReadRecord, Findings, Label, LabelFields, LabelV2,
    ScrubProgress, ShardFooter, UndecodableRecord,
};
use barrow_placement::ClusterMap;
use barrow_protocol::envelope::{
    AddressEpochs, CombinedCalls, DiskCall, DiskOutcome, MemberAddress, Message, NodeCall,
    Response, StreamCall, encode_request,
};
use barrow_protocol::messages::{Command, DeferralRequest, DiskScan, ShardReply};
use barrow_protocol::records::{
    AccessKeyRecord, BucketCopy, BucketCopyV1, BucketFields, BucketRecord, BucketRecordV2,
    CLOCK_REGISTER, ClockFields, ClockRecord, EXPIRY_REGISTER, ExpansionRecord, ExpiryRecord,
    KeyFields, KeyRecord, KeyRecordV2, KeyRecordV3, MEMBERS_REGISTER, MOVES_REGISTER, MemberRecord,
    MoveFields, MoveVote, RETIREMENTS_REGISTER, REVOCATIONS_REGISTER, RegisterRecord,
    RevocationRecord, RevocationRecordV1, VersionFields, VersionRecord, encode_record,
};
use barrow_types::encoding::{Versioned, encode_value};
use barrow_types::optional_fields::OptionalFields;
use barrow_types::version::NEWEST_VERSION;
use barrow_types::{
    Manifest, ManifestFields, MoveCause, PartFields, RegisterId, Retirements, SetGeneration, SetId,
    UploadRef,
};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use self::sampler::create_samples;
use crate::moves_file::StoredMoves;
use crate::quota_file::StoredQuotaReports;
use crate::router::RouteTable;
use crate::routes::add_routes;

const ADDRESS: Option<MemberAddress> = Some(MemberAddress {
    set: SetId(1),
    generation: SetGeneration::FIRST,
    member: 2,
    epochs: AddressEpochs { set: 0, member: 0 },
});

/// The digest of each format, by name.
#[derive(Default)]
struct Digests(BTreeMap<String, String>);

impl Digests {
    /// The digest covers the names of fields and variants too, because exchanging two of the same
    /// type changes no byte of a sample.
    fn add_format<T: DeserializeOwned>(&mut self, name: String, encode: impl Fn(&T) -> Bytes) {
        let (samples, names) = create_samples::<T>();
        let encoded: Vec<_> = samples.iter().map(encode).collect();
        self.add_digest(name, &encode_value(&(encoded, names)));
    }

    fn add_request<C: Message>(&mut self, method: &str, address: Option<MemberAddress>) {
        let encode = |call: &C| encode_request(method, address, call);
        self.add_format(format!("call {method} request"), encode);
    }

    fn add_reply<R: Message>(&mut self, method: &str) {
        self.add_format::<R>(format!("call {method} reply"), encode_value);
    }

    fn add_frame<T: Message>(&mut self, name: &str) {
        self.add_format::<T>(format!("frame {name}"), encode_value);
    }

    fn add_file<R: Versioned>(&mut self) {
        self.add_format(format!("file {} {}", R::FORMAT_NAME, R::FORMAT_VERSION), R::to_bytes);
    }

    /// Covers the record's index entries too.
    fn add_register<R: RegisterRecord>(&mut self) {
        let encode = |record: &R| encode_value(&encode_record(record));
        self.add_format(format!("register {} {}", R::FORMAT_NAME, R::FORMAT_VERSION), encode);
    }

    /// Covers an earlier format, which is only read. It shares types with the current one.
    fn add_earlier_register<R: Versioned>(&mut self) {
        let name = format!("earlier register {} {}", R::FORMAT_NAME, R::FORMAT_VERSION);
        self.add_format(name, R::to_bytes);
    }

    /// Each field has its own digest, so that adding one changes no other.
    fn add_optional_fields<F: OptionalFields + DeserializeOwned>(&mut self, name: &str) {
        let mut values_by_tag = BTreeMap::<_, BTreeSet<_>>::new();
        for (tag, value) in create_samples::<F>().0.iter().flat_map(F::to_tagged_values) {
            values_by_tag.entry(tag).or_default().insert(value);
        }
        for (tag, values) in values_by_tag {
            self.add_digest(format!("optional field {tag} of {name}"), &encode_value(&values));
        }
    }

    fn add_digest(&mut self, name: String, bytes: &[u8]) {
        assert!(self.0.insert(name, hex::encode(&Sha256::digest(bytes)[..16])).is_none());
    }

    fn add_register_id<T: DeserializeOwned>(&mut self, name: &str, get_id: fn(&T) -> RegisterId) {
        self.add_format(format!("register id of {name}"), |input| encode_value(&get_id(input)));
    }
}

impl RouteTable for Digests {
    fn add_disk_call<H, C: DiskCall>(&mut self) {
        self.add_request::<C>(C::METHOD, ADDRESS);
        self.add_reply::<C::Reply>(C::METHOD);
    }

    fn add_node_call<C: NodeCall>(&mut self) {
        self.add_request::<C>(C::METHOD, None);
        self.add_reply::<C::Reply>(C::METHOD);
    }

    fn add_stream_call<H, C: StreamCall>(&mut self) {
        self.add_request::<C>(C::METHOD, ADDRESS);
    }
}

#[test]
fn formats_match_the_golden_file() {
    let mut digests = Digests::default();
    add_routes(&mut digests);
    digests.add_request::<CombinedCalls>(CombinedCalls::METHOD, ADDRESS);
    digests.add_reply::<Vec<Bytes>>(CombinedCalls::METHOD);
    digests.add_frame::<Response<DiskOutcome<()>>>("reply envelope");
    let epochs = AddressEpochs { set: 300, member: 4 };
    let moved_address = ADDRESS.map(|address| MemberAddress { epochs, ..address });
    digests.add_digest("address of a moved member".to_owned(), &encode_value(&moved_address));
    digests.add_digest("abandonment of a disk".to_owned(), &encode_value(&MoveCause::Abandonment));
    digests.add_digest("reuse of a disk".to_owned(), &encode_value(&MoveCause::Reuse));
    digests.add_frame::<DeferralRequest>("deferral request");
    digests.add_frame::<Command>("shard command");
    digests.add_frame::<ShardReply>("shard reply");
    digests.add_frame::<DiskScan>("index scan");

    digests.add_file::<ActivityRecord>();
    digests.add_file::<ClusterMap>();
    digests.add_file::<DamageRecord>();
    digests.add_file::<FailedReadRecord>();
    digests.add_file::<Findings>();
    digests.add_file::<Label>();
    digests.add_file::<LabelV2>();
    digests.add_file::<Manifest>();
    digests.add_file::<ScrubProgress>();
    digests.add_file::<ShardFooter>();
    digests.add_file::<StoredMoves>();
    digests.add_file::<StoredQuotaReports>();
    digests.add_file::<UndecodableRecord>();

    digests.add_register::<AccessKeyRecord>();
    digests.add_register::<BucketCopy>();
    digests.add_register::<BucketRecord>();
    digests.add_earlier_register::<BucketCopyV1>();
    digests.add_earlier_register::<BucketRecordV2>();
    digests.add_register::<ClockRecord>();
    digests.add_register::<ExpansionRecord>();
    digests.add_register::<ExpiryRecord>();
    digests.add_register::<KeyRecord>();
    digests.add_earlier_register::<KeyRecordV2>();
    digests.add_earlier_register::<KeyRecordV3>();
    digests.add_register::<MemberRecord>();
    digests.add_register::<MoveVote>();
    digests.add_register::<Retirements>();
    digests.add_register::<RevocationRecord>();
    digests.add_earlier_register::<RevocationRecordV1>();
    digests.add_register::<VersionRecord>();

    digests.add_optional_fields::<BucketFields>("bucket record");
    digests.add_optional_fields::<ClockFields>("clock record");
    digests.add_optional_fields::<KeyFields>("key record");
    digests.add_optional_fields::<LabelFields>("disk label");
    digests.add_optional_fields::<ManifestFields>("manifest");
    digests.add_optional_fields::<MoveFields>("move record");
    digests.add_optional_fields::<PartFields>("part");
    digests.add_optional_fields::<VersionFields>("version record");

    digests.add_register_id("access key", |id: &String| AccessKeyRecord::get_register_id(id));
    digests.add_register_id("bucket", |name: &String| RegisterId::for_bucket(name));
    digests.add_register_id("bucket copy", |name: &String| BucketCopy::get_register_id(name));
    digests.add_register_id("clock", |()| CLOCK_REGISTER);
    digests.add_register_id("expansion", |&number| ExpansionRecord::get_register_id(number));
    digests.add_register_id("expiries", |()| EXPIRY_REGISTER);
    digests.add_register_id("key", RegisterId::for_key);
    digests.add_register_id("members", |()| MEMBERS_REGISTER);
    digests.add_register_id("moves", |()| MOVES_REGISTER);
    digests.add_register_id("retirements", |()| RETIREMENTS_REGISTER);
    digests.add_register_id("revocations", |()| REVOCATIONS_REGISTER);
    digests.add_register_id("version", |upload: &UploadRef| upload.get_version_register());

    let lines = digests.0.iter().map(|(name, digest)| format!("{digest}  {name}\n"));
    let text = format!("cluster version {NEWEST_VERSION}\n{}", String::from_iter(lines));
    // A released format may be removed, but one that keeps its name must keep its bytes.
    let (version, lines) = include_str!("version-5.txt").split_once('\n').unwrap();
    for (released_digest, name) in lines.lines().map(|line| line.split_once("  ").unwrap()) {
        let is_unchanged = digests.0.get(name).is_none_or(|digest| digest == released_digest);
        assert!(is_unchanged, "`{name}` differs from {version}; see docs/design/versions.md");
    }
    expect_test::expect_file!["formats.txt"].assert_eq(&text);
}
