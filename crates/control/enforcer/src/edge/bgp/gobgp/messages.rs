//! The few fields of GoBGP's messages that matter, by their numbers in `gobgp.proto`. Versions 3 and 4 number them alike.

use prost::Message;

#[derive(Clone, PartialEq, Message)]
pub(super) struct Family {
    #[prost(int32, tag = "1")]
    pub(super) afi: i32,
    #[prost(int32, tag = "2")]
    pub(super) safi: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Path {
    #[prost(bool, tag = "4")]
    pub(super) best: bool,
    #[prost(bool, tag = "5")]
    pub(super) is_withdraw: bool,
    #[prost(message, optional, tag = "9")]
    pub(super) family: Option<Family>,
    #[prost(string, tag = "15")]
    pub(super) neighbor_ip: String,
    #[prost(uint32, tag = "18")]
    pub(super) identifier: u32,
    #[prost(bytes = "vec", tag = "20")]
    pub(super) nlri_binary: Vec<u8>,
    #[prost(bytes = "vec", repeated, tag = "21")]
    pub(super) pattrs_binary: Vec<Vec<u8>>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct AddPathStreamRequest {
    #[prost(int32, tag = "1")]
    pub(super) table_type: i32,
    #[prost(message, repeated, tag = "3")]
    pub(super) paths: Vec<Path>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListPathRequest {
    #[prost(int32, tag = "1")]
    pub(super) table_type: i32,
    #[prost(string, tag = "2")]
    pub(super) name: String,
    #[prost(message, optional, tag = "3")]
    pub(super) family: Option<Family>,
    #[prost(message, repeated, tag = "4")]
    pub(super) prefixes: Vec<TableLookupPrefix>,
    #[prost(bool, tag = "9")]
    pub(super) enable_only_binary: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct GetTableRequest {
    #[prost(int32, tag = "1")]
    pub(super) table_type: i32,
    #[prost(message, optional, tag = "2")]
    pub(super) family: Option<Family>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct GetTableResponse {
    #[prost(uint64, tag = "1")]
    pub(super) num_destination: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct TableLookupPrefix {
    #[prost(string, tag = "1")]
    pub(super) prefix: String,
    #[prost(int32, tag = "2")]
    pub(super) kind: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListPathResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) destination: Option<Destination>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Destination {
    #[prost(message, repeated, tag = "2")]
    pub(super) paths: Vec<Path>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListPolicyAssignmentRequest {
    #[prost(string, tag = "1")]
    pub(super) name: String,
    #[prost(int32, tag = "2")]
    pub(super) direction: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListPolicyAssignmentResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) assignment: Option<PolicyAssignment>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct PolicyAssignment {
    #[prost(string, tag = "1")]
    pub(super) name: String,
    #[prost(bytes = "vec", repeated, tag = "4")]
    pub(super) policies: Vec<Vec<u8>>,
    #[prost(int32, tag = "5")]
    pub(super) default_action: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListDefinedSetRequest {
    #[prost(int32, tag = "1")]
    pub(super) defined_type: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListDefinedSetResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) defined_set: Option<DefinedSet>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct DefinedSet {
    #[prost(string, tag = "2")]
    pub(super) name: String,
    #[prost(string, repeated, tag = "3")]
    pub(super) list: Vec<String>,
    #[prost(bytes = "vec", repeated, tag = "4")]
    pub(super) prefixes: Vec<Vec<u8>>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ResetPeerRequest {
    #[prost(string, tag = "1")]
    pub(super) address: String,
    #[prost(bool, tag = "3")]
    pub(super) soft: bool,
    #[prost(int32, tag = "4")]
    pub(super) direction: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct EnablePeerRequest {
    #[prost(string, tag = "1")]
    pub(super) address: String,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListPeerResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) peer: Option<Peer>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Peer {
    #[prost(message, optional, tag = "2")]
    pub(super) conf: Option<PeerConf>,
    #[prost(message, optional, tag = "5")]
    pub(super) state: Option<PeerState>,
    #[prost(message, optional, tag = "6")]
    pub(super) timers: Option<Timers>,
    #[prost(message, optional, tag = "7")]
    pub(super) transport: Option<Transport>,
    #[prost(message, optional, tag = "8")]
    pub(super) route_server: Option<RouteServer>,
    #[prost(message, optional, tag = "9")]
    pub(super) graceful_restart: Option<GracefulRestart>,
    #[prost(message, repeated, tag = "10")]
    pub(super) afi_safis: Vec<AfiSafi>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Timers {
    #[prost(message, optional, tag = "2")]
    pub(super) state: Option<TimersState>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct TimersState {
    /// When the session was established.
    #[prost(message, optional, tag = "6")]
    pub(super) uptime: Option<Timestamp>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Timestamp {
    #[prost(int64, tag = "1")]
    pub(super) seconds: i64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListDynamicNeighborResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) dynamic_neighbor: Option<DynamicNeighbor>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct DynamicNeighbor {
    #[prost(string, tag = "1")]
    pub(super) prefix: String,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct AfiSafi {
    #[prost(message, optional, tag = "3")]
    pub(super) state: Option<AfiSafiState>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct AfiSafiState {
    #[prost(uint64, tag = "3")]
    pub(super) received: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Transport {
    #[prost(string, tag = "1")]
    pub(super) local_address: String,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct PeerConf {
    #[prost(uint32, tag = "3")]
    pub(super) local_asn: u32,
    #[prost(string, tag = "6")]
    pub(super) peer_group: String,
    #[prost(string, tag = "12")]
    pub(super) vrf: String,
    #[prost(bool, tag = "15")]
    pub(super) admin_down: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct RouteServer {
    #[prost(bool, tag = "1")]
    pub(super) route_server_client: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct GracefulRestart {
    #[prost(bool, tag = "10")]
    pub(super) local_restarting: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct PeerState {
    #[prost(string, tag = "5")]
    pub(super) neighbor_address: String,
    #[prost(uint32, tag = "6")]
    pub(super) peer_asn: u32,
    #[prost(int32, tag = "13")]
    pub(super) session_state: i32,
    #[prost(int32, tag = "15")]
    pub(super) admin_state: i32,
    #[prost(message, repeated, tag = "18")]
    pub(super) remote_cap: Vec<Capability>,
    #[prost(message, repeated, tag = "19")]
    pub(super) local_cap: Vec<Capability>,
}

/// An `Any` in version 3. In version 4 it is a `oneof`, in which field 2 is the multiprotocol capability.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Capability {
    #[prost(bytes = "vec", tag = "1")]
    pub(super) type_url: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub(super) value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MultiProtocolCapability {
    #[prost(message, optional, tag = "1")]
    pub(super) family: Option<Family>,
}
