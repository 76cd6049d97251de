//! The few fields of etcd's v3 API that we use. Declaring them here spares the build a protoc.

use bytes::Bytes;
use prost::Message;

pub trait Request: Message {
    const METHOD: &str;
    type Response: Message + Default;
}

macro_rules! methods {
    ($($request:ty => $method:literal -> $response:ty;)*) => {$(
        impl Request for $request {
            const METHOD: &str = concat!("/etcdserverpb.", $method);
            type Response = $response;
        }
    )*};
}

methods! {
    Range => "KV/Range" -> RangeResponse;
    Keys => "KV/Range" -> KeysResponse;
    Put => "KV/Put" -> ();
    Transaction => "KV/Txn" -> TransactionResponse;
    Compact => "KV/Compact" -> ();
    GrantLease => "Lease/LeaseGrant" -> ();
    Status => "Maintenance/Status" -> StatusResponse;
    ListMembers => "Cluster/MemberList" -> ListMembersResponse;
    AddMember => "Cluster/MemberAdd" -> ();
    PromoteMember => "Cluster/MemberPromote" -> ();
    RemoveMember => "Cluster/MemberRemove" -> ();
}

/// Linearizable, because `serializable` is left unset.
#[derive(Message)]
pub struct Range {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
}

#[derive(Message)]
pub struct RangeResponse {
    #[prost(message, tag = 1)]
    pub origin: Option<Origin>,
    #[prost(message, optional, tag = 2)]
    pub entry: Option<Entry>,
}

#[derive(Message)]
pub struct Keys {
    #[prost(bytes = "bytes", tag = 1)]
    pub from: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub to: Bytes,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    #[prost(int64, tag = 4)]
    pub revision: i64,
    #[prost(bool, tag = 8)]
    pub without_values: bool,
}

#[derive(Message)]
pub struct KeysResponse {
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<Entry>,
    #[prost(bool, tag = 3)]
    pub has_more: bool,
}

#[derive(Message)]
pub struct Entry {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(int64, tag = 2)]
    pub created: i64,
    #[prost(int64, tag = 3)]
    pub modified: i64,
    /// How often the key has been written.
    #[prost(int64, tag = 4)]
    pub version: i64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
}

#[derive(Message)]
pub struct Transaction {
    #[prost(message, required, tag = 1)]
    condition: Comparison,
    #[prost(message, required, tag = 2)]
    on_success: Operation,
}

impl Transaction {
    /// Puts `value` if `key` was last modified at revision `modified`; 0 stands for never.
    pub fn put_if_unchanged(key: Bytes, modified: i64, value: Bytes) -> Self {
        const MODIFICATION_REVISION: i32 = 2;
        Self {
            condition: Comparison { target: MODIFICATION_REVISION, key: key.clone(), equals: modified },
            on_success: Operation { put: Put { key, value } },
        }
    }
}

#[derive(Message)]
struct Comparison {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes = "bytes", tag = 3)]
    key: Bytes,
    #[prost(int64, required, tag = 6)]
    equals: i64,
}

#[derive(Message)]
struct Operation {
    #[prost(message, required, tag = 2)]
    put: Put,
}

#[derive(Message)]
pub struct Put {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

#[derive(Message)]
pub struct TransactionResponse {
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
}

#[derive(Message)]
pub struct Compact {
    #[prost(int64, tag = 1)]
    pub revision: i64,
}

#[derive(Message)]
pub struct GrantLease {
    #[prost(int64, tag = 1)]
    pub seconds: i64,
}

#[derive(Message)]
pub struct Status {}

#[derive(Message)]
pub struct StatusResponse {
    #[prost(message, tag = 1)]
    pub origin: Option<Origin>,
    /// Among them are the alarms of all members.
    #[prost(string, repeated, tag = 8)]
    pub errors: Vec<String>,
    #[prost(int64, tag = 9)]
    pub bytes_in_use: i64,
    /// Zero before etcd 3.6.
    #[prost(int64, tag = 12)]
    pub quota_bytes: i64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Origin {
    #[prost(uint64, tag = 1)]
    pub cluster: u64,
}

#[derive(Message)]
pub struct ListMembers {}

#[derive(Message)]
pub struct ListMembersResponse {
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<Member>,
}

#[derive(Message)]
pub struct Member {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(string, repeated, tag = 3)]
    pub peer_urls: Vec<String>,
    /// Empty until the member has started and caught up.
    #[prost(string, tag = 4)]
    pub client_url: String,
    #[prost(bool, tag = 5)]
    pub is_learner: bool,
}

#[derive(Message)]
pub struct AddMember {
    #[prost(string, repeated, tag = 1)]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = 2)]
    pub is_learner: bool,
}

#[derive(Message)]
pub struct PromoteMember {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

#[derive(Message)]
pub struct RemoveMember {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}
