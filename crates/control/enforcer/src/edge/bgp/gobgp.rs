//! The calls of GoBGP's gRPC API that the edge needs, for its versions 3 and 4.
//!
//! Routes cross in BGP's own encoding, so only a few fields of a few messages matter, and they are declared
//! here by their numbers in `gobgp.proto`. Both versions number those fields alike.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};

use ipnet::IpNet;
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::codegen::tokio_stream;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status, Streaming};
use tonic_prost::ProstCodec;
use xxhash_rust::xxh3::xxh3_64;

use super::attributes::{self, Actions};
use super::changes::Change;
use super::nlri::Key;

/// Marks a route as floodwall's.
const PATH_IDENTIFIER: u32 = 0xf100d;
const ESTABLISHED: i32 = 6;
/// Keeps a request well under gRPC's limit of 4 MiB.
const PATHS_A_REQUEST: usize = 1000;

/// What differs between the major versions.
#[derive(Clone, Copy, PartialEq)]
struct Version {
    service: &'static str,
    global_table: i32,
    /// The table of what a neighbour is sent.
    outbound_table: i32,
    /// The direction of a soft reset that sends a neighbour its routes again.
    outwards: i32,
    /// How it shows the neighbour of a route that it did not learn from one.
    no_neighbour: &'static str,
}

const V3: Version = Version {
    service: "apipb.GobgpApi",
    global_table: 0,
    outbound_table: 3,
    outwards: 1,
    no_neighbour: "<nil>",
};
const V4: Version = Version {
    service: "api.GoBgpService",
    global_table: 1,
    outbound_table: 4,
    outwards: 2,
    no_neighbour: "",
};

pub(super) struct Gobgp {
    client: Grpc<Channel>,
    version: Version,
}

/// An established BGP session.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Session {
    pub(super) neighbour: String,
    /// The kinds of route, as AFI and SAFI, that both ends have agreed to exchange.
    pub(super) families: BTreeSet<(u8, u8)>,
    /// Why it is sent nothing of the global table.
    pub(super) bar: Option<&'static str>,
    /// Its two AS numbers and GoBGP's own address, by which a route is rewritten before the export policy sees it.
    pub(super) ends: ([u32; 2], String),
}

pub(super) struct Policy {
    /// Changes with the policy, and with any set that it may name.
    pub(super) digest: u64,
    /// The sets that are lists of prefixes, as those of neighbours are.
    pub(super) neighbour_sets: Vec<Vec<IpNet>>,
}

/// What the global table holds.
#[derive(Default)]
pub(super) struct Table {
    pub(super) ours: BTreeMap<Key, Actions>,
    /// Where the best route, which alone is advertised, is not ours, or where there is none.
    pub(super) others_best: BTreeSet<Key>,
}

impl Gobgp {
    /// Connects when first used, and again after a failure.
    pub(super) fn new(api: SocketAddr) -> Self {
        let endpoint = Endpoint::from_shared(format!("http://{api}")).expect("an address makes a valid URL");
        Self { client: Grpc::new(endpoint.connect_lazy()), version: V3 }
    }

    /// This call also finds the daemon's version, which may have changed with its last restart.
    pub(super) async fn sessions(&mut self) -> Result<Vec<Session>, Status> {
        let mut stream = match self.stream::<_, ListPeerResponse>("ListPeer", ()).await {
            Err(status) if status.code() == Code::Unimplemented => {
                self.version = if self.version == V3 { V4 } else { V3 };
                self.stream("ListPeer", ()).await?
            }
            stream => stream?,
        };
        let mut sessions = Vec::new();
        while let Some(response) = stream.message().await? {
            sessions.extend(response.peer.and_then(Peer::session));
        }
        sessions.sort();
        Ok(sessions)
    }

    /// The routes of one kind that the policies let out to a neighbour.
    pub(super) async fn sent(
        &mut self,
        neighbour: &str,
        (afi, safi): (u8, u8),
    ) -> Result<BTreeMap<Key, Actions>, Status> {
        let paths = self.paths(self.version.outbound_table, neighbour, afi, safi).await?.into_iter();
        Ok(paths
            .map(|it| (Key { afi, safi, nlri: it.nlri_binary }, attributes::actions(&it.pattrs_binary)))
            .collect())
    }

    /// Sends a neighbour all that the policies now let out to it. The session stays up.
    pub(super) async fn send_again(&mut self, neighbour: &str) -> Result<(), Status> {
        let request =
            ResetPeerRequest { address: neighbour.into(), soft: true, direction: self.version.outwards };
        self.stream::<_, ()>("ResetPeer", request).await?.message().await.map(drop)
    }

    /// The export policy, if there is one.
    pub(super) async fn export_policy(&mut self) -> Result<Option<Policy>, Status> {
        const EXPORT: i32 = 2;
        const REJECT: i32 = 2;
        let request = ListPolicyAssignmentRequest { name: "global".into(), direction: EXPORT };
        let mut stream =
            self.stream::<_, ListPolicyAssignmentResponse>("ListPolicyAssignment", request).await?;
        let assignment = stream.message().await?.and_then(|response| response.assignment);
        let Some(assignment) = assignment.filter(|it| !it.policies.is_empty() || it.default_action == REJECT)
        else {
            return Ok(None);
        };
        let mut policy = Policy { digest: xxh3_64(&assignment.encode_to_vec()), neighbour_sets: Vec::new() };
        // The versions number the kinds of set differently, and refuse a number that is none.
        for kind in 0..=8 {
            let sets = match self.defined_sets(kind).await {
                Err(status) if is_refusal(&status) => continue,
                sets => sets?,
            };
            for set in sets {
                policy.digest = policy.digest.wrapping_add(xxh3_64(&set.encode_to_vec()));
                policy
                    .neighbour_sets
                    .extend(set.list.iter().map(|it| it.parse().ok()).collect::<Option<_>>());
            }
        }
        Ok(Some(policy))
    }

    async fn defined_sets(&mut self, defined_type: i32) -> Result<Vec<DefinedSet>, Status> {
        let request = ListDefinedSetRequest { defined_type };
        let (mut stream, mut sets) =
            (self.stream::<_, ListDefinedSetResponse>("ListDefinedSet", request).await?, Vec::new());
        while let Some(response) = stream.message().await? {
            sets.extend(response.defined_set);
        }
        Ok(sets)
    }

    /// The routes of these kinds.
    pub(super) async fn list(&mut self, safis: &[u8]) -> Result<Table, Status> {
        let mut table = Table::default();
        for (afi, safi) in safis.iter().flat_map(|safi| [(1, *safi), (2, *safi)]) {
            match self.list_family(afi, safi, &mut table).await {
                // GoBGP has no table for a family that its global `afi-safis` leave out, and no code for that.
                Err(status) if status.message().starts_with("address family") => {}
                listed => listed?,
            }
        }
        Ok(table)
    }

    async fn list_family(&mut self, afi: u8, safi: u8, table: &mut Table) -> Result<(), Status> {
        let Version { global_table, no_neighbour, .. } = self.version;
        for path in self.paths(global_table, "", afi, safi).await? {
            let key = Key { afi, safi, nlri: path.nlri_binary };
            let is_ours = path.identifier == PATH_IDENTIFIER && path.neighbor_ip == no_neighbour;
            if is_ours {
                table.ours.insert(key.clone(), attributes::actions(&path.pattrs_binary));
            }
            if is_ours != path.best {
                table.others_best.insert(key);
            }
        }
        Ok(())
    }

    async fn paths(
        &mut self,
        table_type: i32,
        neighbour: &str,
        afi: u8,
        safi: u8,
    ) -> Result<Vec<Path>, Status> {
        let (name, family) = (neighbour.into(), Family::new(afi, safi));
        let request = ListPathRequest { table_type, name, family, enable_only_binary: true };
        let (mut stream, mut paths) =
            (self.stream::<_, ListPathResponse>("ListPath", request).await?, Vec::new());
        while let Some(response) = stream.message().await? {
            paths.extend(response.destination.into_iter().flat_map(|destination| destination.paths));
        }
        Ok(paths)
    }

    /// Makes the changes in the order given, and returns those that GoBGP refuses, each with its reason.
    ///
    /// It refuses a whole request for one route, and does not say which. So such a request is sent again in halves.
    pub(super) async fn update(&mut self, changes: &[Change]) -> Result<BTreeMap<Key, String>, Status> {
        let (mut left, mut refused) = (vec![changes], BTreeMap::new());
        while let Some(some) = left.pop() {
            match (self.add_paths(some).await, some) {
                (Ok(()), _) => {}
                (Err(status), _) if !is_refusal(&status) || some.is_empty() => return Err(status),
                (Err(status), [(key, _)]) => _ = refused.insert(key.clone(), status.message().into()),
                (Err(_), _) => {
                    let (first, second) = some.split_at(some.len() / 2);
                    left.extend([second, first]);
                }
            }
        }
        Ok(refused)
    }

    async fn add_paths(&mut self, changes: &[Change]) -> Result<(), Status> {
        let paths = changes.iter().cloned().map(|(key, route)| match route {
            Some(route) => Path::new(key, route.attributes, false),
            None => Path::new(key, attributes::common(Ipv4Addr::UNSPECIFIED.into(), &[]), true),
        });
        let paths: Vec<_> = paths.collect();
        let requests: Vec<_> = paths
            .chunks(PATHS_A_REQUEST)
            .map(|paths| AddPathStreamRequest {
                table_type: self.version.global_table,
                paths: paths.to_vec(),
            })
            .collect();
        let method = self.method("AddPathStream");
        let codec = ProstCodec::<_, ()>::default();
        self.ready()
            .await?
            .client_streaming(Request::new(tokio_stream::iter(requests)), method, codec)
            .await?;
        Ok(())
    }

    async fn stream<Q, A>(&mut self, method: &str, request: Q) -> Result<Streaming<A>, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        let (method, codec) = (self.method(method), ProstCodec::<Q, A>::default());
        Ok(self.ready().await?.server_streaming(Request::new(request), method, codec).await?.into_inner())
    }

    fn method(&self, name: &str) -> PathAndQuery {
        format!("/{}/{name}", self.version.service).parse().expect("names make a valid path")
    }

    async fn ready(&mut self) -> Result<&mut Grpc<Channel>, Status> {
        self.client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(&mut self.client)
    }
}

/// Whether GoBGP itself objects to what it was asked. A failure of the connection has a source.
fn is_refusal(status: &Status) -> bool {
    matches!(status.code(), Code::Unknown | Code::InvalidArgument) && status.source().is_none()
}

fn families(capabilities: &[Capability]) -> BTreeSet<(u8, u8)> {
    (capabilities.iter())
        .filter(|any| any.type_url.is_empty() || any.type_url.ends_with(b".MultiProtocolCapability"))
        .filter_map(|any| MultiProtocolCapability::decode(&*any.value).ok()?.family)
        .filter_map(|family| family.afi.try_into().ok().zip(family.safi.try_into().ok()))
        .collect()
}

#[derive(Clone, PartialEq, Message)]
struct Family {
    #[prost(int32, tag = "1")]
    afi: i32,
    #[prost(int32, tag = "2")]
    safi: i32,
}

impl Family {
    fn new(afi: u8, safi: u8) -> Option<Self> {
        Some(Self { afi: afi.into(), safi: safi.into() })
    }
}

#[derive(Clone, PartialEq, Message)]
struct Path {
    #[prost(bool, tag = "4")]
    best: bool,
    #[prost(bool, tag = "5")]
    is_withdraw: bool,
    #[prost(message, optional, tag = "9")]
    family: Option<Family>,
    #[prost(string, tag = "15")]
    neighbor_ip: String,
    #[prost(uint32, tag = "18")]
    identifier: u32,
    #[prost(bytes = "vec", tag = "20")]
    nlri_binary: Vec<u8>,
    #[prost(bytes = "vec", repeated, tag = "21")]
    pattrs_binary: Vec<Vec<u8>>,
}

impl Path {
    fn new(key: Key, attributes: Vec<Vec<u8>>, is_withdraw: bool) -> Self {
        Self {
            best: false,
            is_withdraw,
            family: Family::new(key.afi, key.safi),
            neighbor_ip: String::new(),
            identifier: PATH_IDENTIFIER,
            nlri_binary: key.nlri,
            pattrs_binary: attributes,
        }
    }
}

#[derive(Clone, PartialEq, Message)]
struct AddPathStreamRequest {
    #[prost(int32, tag = "1")]
    table_type: i32,
    #[prost(message, repeated, tag = "3")]
    paths: Vec<Path>,
}

#[derive(Clone, PartialEq, Message)]
struct ListPathRequest {
    #[prost(int32, tag = "1")]
    table_type: i32,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(message, optional, tag = "3")]
    family: Option<Family>,
    #[prost(bool, tag = "9")]
    enable_only_binary: bool,
}

#[derive(Clone, PartialEq, Message)]
struct ListPathResponse {
    #[prost(message, optional, tag = "1")]
    destination: Option<Destination>,
}

#[derive(Clone, PartialEq, Message)]
struct Destination {
    #[prost(message, repeated, tag = "2")]
    paths: Vec<Path>,
}

#[derive(Clone, PartialEq, Message)]
struct ListPolicyAssignmentRequest {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(int32, tag = "2")]
    direction: i32,
}

#[derive(Clone, PartialEq, Message)]
struct ListPolicyAssignmentResponse {
    #[prost(message, optional, tag = "1")]
    assignment: Option<PolicyAssignment>,
}

#[derive(Clone, PartialEq, Message)]
struct PolicyAssignment {
    #[prost(bytes = "vec", repeated, tag = "4")]
    policies: Vec<Vec<u8>>,
    #[prost(int32, tag = "5")]
    default_action: i32,
}

#[derive(Clone, PartialEq, Message)]
struct ListDefinedSetRequest {
    #[prost(int32, tag = "1")]
    defined_type: i32,
}

#[derive(Clone, PartialEq, Message)]
struct ListDefinedSetResponse {
    #[prost(message, optional, tag = "1")]
    defined_set: Option<DefinedSet>,
}

#[derive(Clone, PartialEq, Message)]
struct DefinedSet {
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, repeated, tag = "3")]
    list: Vec<String>,
    #[prost(bytes = "vec", repeated, tag = "4")]
    prefixes: Vec<Vec<u8>>,
}

#[derive(Clone, PartialEq, Message)]
struct ResetPeerRequest {
    #[prost(string, tag = "1")]
    address: String,
    #[prost(bool, tag = "3")]
    soft: bool,
    #[prost(int32, tag = "4")]
    direction: i32,
}

#[derive(Clone, PartialEq, Message)]
struct ListPeerResponse {
    #[prost(message, optional, tag = "1")]
    peer: Option<Peer>,
}

#[derive(Clone, PartialEq, Message)]
struct Peer {
    #[prost(message, optional, tag = "2")]
    conf: Option<PeerConf>,
    #[prost(message, optional, tag = "5")]
    state: Option<PeerState>,
    #[prost(message, optional, tag = "7")]
    transport: Option<Transport>,
    #[prost(message, optional, tag = "8")]
    route_server: Option<RouteServer>,
    #[prost(message, optional, tag = "9")]
    graceful_restart: Option<GracefulRestart>,
}

impl Peer {
    fn session(self) -> Option<Session> {
        let state = self.state.filter(|state| state.session_state == ESTABLISHED)?;
        let conf = self.conf.unwrap_or_default();
        let ends = ([conf.local_asn, state.peer_asn], self.transport.unwrap_or_default().local_address);
        let bar = if self.route_server.is_some_and(|it| it.route_server_client) {
            Some("that neighbour is a route server's client")
        } else if !conf.vrf.is_empty() {
            Some("that neighbour is in a VRF")
        } else if self.graceful_restart.is_some_and(|it| it.local_restarting) {
            // It lists the routes as sent all the same.
            Some("it is deferring its updates after a graceful restart")
        } else {
            None
        };
        let families = &families(&state.local_cap) & &families(&state.remote_cap);
        Some(Session { neighbour: state.neighbor_address, families, bar, ends })
    }
}

#[derive(Clone, PartialEq, Message)]
struct Transport {
    #[prost(string, tag = "1")]
    local_address: String,
}

#[derive(Clone, PartialEq, Message)]
struct PeerConf {
    #[prost(uint32, tag = "3")]
    local_asn: u32,
    #[prost(string, tag = "12")]
    vrf: String,
}

#[derive(Clone, PartialEq, Message)]
struct RouteServer {
    #[prost(bool, tag = "1")]
    route_server_client: bool,
}

#[derive(Clone, PartialEq, Message)]
struct GracefulRestart {
    #[prost(bool, tag = "10")]
    local_restarting: bool,
}

#[derive(Clone, PartialEq, Message)]
struct PeerState {
    #[prost(string, tag = "5")]
    neighbor_address: String,
    #[prost(uint32, tag = "6")]
    peer_asn: u32,
    #[prost(int32, tag = "13")]
    session_state: i32,
    #[prost(message, repeated, tag = "18")]
    remote_cap: Vec<Capability>,
    #[prost(message, repeated, tag = "19")]
    local_cap: Vec<Capability>,
}

/// An `Any` in version 3. In version 4 it is a `oneof`, in which field 2 is the multiprotocol capability.
#[derive(Clone, PartialEq, Message)]
struct Capability {
    #[prost(bytes = "vec", tag = "1")]
    type_url: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
struct MultiProtocolCapability {
    #[prost(message, optional, tag = "1")]
    family: Option<Family>,
}
