//! The calls of GoBGP's gRPC API that the edge needs, for its versions 3 and 4.
//!
//! Routes cross in BGP's own encoding, so only a few fields of a few `messages` matter.

mod messages;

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

use self::messages::*;
use super::attributes::{self, Actions};
use super::changes::Change;
use super::nlri::{self, FLOWSPEC, Key, UNICAST};

/// Marks a route as floodwall's.
const PATH_IDENTIFIER: u32 = 0xf100d;
const ESTABLISHED: i32 = 6;
/// Its neighbours that are configured as `admin-down` wait for the enforcer to open their sessions.
const PEER_GROUP: &str = "floodwall";
const GLOBAL: &str = "global";
/// Keeps a request well under gRPC's limit of 4 MiB.
const PATHS_A_REQUEST: usize = 1000;

/// What differs between the major versions.
#[derive(Clone, Copy, PartialEq)]
struct Version {
    service: &'static str,
    global_table: i32,
    /// The table of what a neighbour has sent, before any policy.
    inbound_table: i32,
    /// The table of what a neighbour is sent.
    outbound_table: i32,
    /// The direction of a soft reset that sends a neighbour its routes again.
    outwards: i32,
    /// The kind of lookup that finds just one prefix.
    exact: i32,
    /// The state of a neighbour that is disabled.
    admin_down: i32,
    /// How it shows the neighbour of a route that it did not learn from one.
    no_neighbour: &'static str,
}

const V3: Version = Version {
    service: "apipb.GobgpApi",
    global_table: 0,
    inbound_table: 2,
    outbound_table: 3,
    outwards: 1,
    exact: 0,
    admin_down: 1,
    no_neighbour: "<nil>",
};
const V4: Version = Version {
    service: "api.GoBgpService",
    global_table: 1,
    inbound_table: 3,
    outbound_table: 4,
    outwards: 2,
    exact: 1,
    admin_down: 2,
    no_neighbour: "",
};

pub(super) struct Gobgp {
    api: SocketAddr,
    client: Grpc<Channel>,
    version: Version,
}

#[derive(Default)]
pub(super) struct Neighbours {
    pub(super) sessions: Vec<Session>,
    /// Those that wait for the enforcer to open their sessions.
    pub(super) shut: Vec<String>,
    /// Those that are enabled, and have no session.
    pub(super) lost: Vec<String>,
    /// Those that have sent GoBGP routes, and how many.
    pub(super) senders: BTreeMap<String, u64>,
    /// Every one that is listed, with the second at which its session began if it has one.
    pub(super) up_since: BTreeMap<String, Option<i64>>,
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

#[derive(Default)]
pub(super) struct Policy {
    /// Changes with any export policy, and with any set that one may name.
    pub(super) digest: u64,
    /// A digest of what each neighbour has of its own, which GoBGP applies from 4.11 on.
    pub(super) own: BTreeMap<String, u64>,
    /// The sets that are lists of prefixes, as those of neighbours are.
    pub(super) neighbour_sets: Vec<Vec<IpNet>>,
}

/// What the global table holds.
#[derive(Default)]
pub(super) struct Table {
    pub(super) ours: BTreeMap<Key, Actions>,
    /// Where the best route, which alone is advertised, is not ours, or where there is none.
    pub(super) others_best: BTreeSet<Key>,
    /// A digest of which communities each of ours has, since a policy may go by those.
    pub(super) communities: u64,
}

impl Gobgp {
    /// Connects when first used, and again after a failure.
    pub(super) fn new(api: SocketAddr) -> Self {
        let endpoint = Endpoint::from_shared(format!("http://{api}")).expect("an address makes a valid URL");
        Self { api, client: Grpc::new(endpoint.connect_lazy()), version: V3 }
    }

    /// A connection that holds up no call of this one.
    pub(super) fn another(&self) -> Self {
        Self { version: self.version, ..Self::new(self.api) }
    }

    /// This call also finds the daemon's version, which may have changed with its last restart.
    pub(super) async fn neighbours(&mut self) -> Result<Neighbours, Status> {
        let mut stream = match self.stream::<_, ListPeerResponse>("ListPeer", ()).await {
            Err(status) if status.code() == Code::Unimplemented => {
                self.version = if self.version == V3 { V4 } else { V3 };
                self.stream("ListPeer", ()).await?
            }
            stream => stream?,
        };
        let mut all = Neighbours::default();
        while let Some(response) = stream.message().await? {
            let Some(peer @ Peer { conf, state: Some(state), .. }) = &response.peer else { continue };
            let address = || state.neighbor_address.clone();
            let waits = conf.as_ref().is_some_and(|it| it.admin_down && it.peer_group == PEER_GROUP);
            all.shut.extend((waits && state.admin_state == self.version.admin_down).then(address));
            let is_lost = state.session_state != ESTABLISHED && state.admin_state != self.version.admin_down;
            all.lost.extend(is_lost.then(address));
            let received: u64 = peer.afi_safis.iter().flat_map(|it| &it.state).map(|it| it.received).sum();
            all.senders.extend((received > 0).then(|| (address(), received)));
            let began = peer.timers.as_ref().and_then(|it| it.state.as_ref()?.uptime.as_ref());
            let is_up = state.session_state == ESTABLISHED;
            all.up_since.insert(address(), is_up.then(|| began.map_or(0, |it| it.seconds)));
            all.sessions.extend(response.peer.and_then(Peer::session));
        }
        all.sessions.sort();
        Ok(all)
    }

    /// The ranges from which it takes any neighbour. It lists such a neighbour only while they are connected.
    pub(super) async fn dynamic_ranges(&mut self) -> Result<Vec<IpNet>, Status> {
        let (mut stream, mut ranges) =
            (self.stream::<_, ListDynamicNeighborResponse>("ListDynamicNeighbor", ()).await?, Vec::new());
        while let Some(response) = stream.message().await? {
            ranges.extend(response.dynamic_neighbor.and_then(|it| it.prefix.parse::<IpNet>().ok()));
        }
        Ok(ranges)
    }

    pub(super) async fn open(&mut self, neighbour: String) -> Result<(), Status> {
        let request = EnablePeerRequest { address: neighbour };
        self.stream::<_, ()>("EnablePeer", request).await?.message().await.map(drop)
    }

    /// The routes of one kind that the policies let out to a neighbour: those to some unicast prefixes, or else all.
    pub(super) async fn sent(
        &mut self,
        neighbour: &str,
        family: (u8, u8),
        prefixes: &[IpNet],
    ) -> Result<BTreeMap<Key, Actions>, Status> {
        let mut sent = BTreeMap::new();
        let note = |key, path: Path| _ = sent.insert(key, attributes::actions(&path.pattrs_binary));
        self.paths((self.version.outbound_table, neighbour), family, prefixes, note).await?;
        Ok(sent)
    }

    /// Gives each unicast route of one family that a neighbour has sent to `note`, with its attributes.
    pub(super) async fn received(
        &mut self,
        neighbour: &str,
        afi: u8,
        mut note: impl FnMut(IpNet, &[Vec<u8>]),
    ) -> Result<(), Status> {
        let note =
            |key: Key, path: Path| key.destination().into_iter().for_each(|it| note(it, &path.pattrs_binary));
        self.paths((self.version.inbound_table, neighbour), (afi, UNICAST), &[], note).await
    }

    /// Sends a neighbour all that the policies now let out to it. The session stays up.
    pub(super) async fn send_again(&mut self, neighbour: &str) -> Result<(), Status> {
        let request =
            ResetPeerRequest { address: neighbour.into(), soft: true, direction: self.version.outwards };
        self.stream::<_, ()>("ResetPeer", request).await?.message().await.map(drop)
    }

    /// The export policies, if any can keep a route back.
    pub(super) async fn export_policy(&mut self) -> Result<Option<Policy>, Status> {
        const EXPORT: i32 = 2;
        const REJECT: i32 = 2;
        // With no name, it lists the global assignment and each neighbour's.
        let request = ListPolicyAssignmentRequest { name: String::new(), direction: EXPORT };
        let mut stream =
            self.stream::<_, ListPolicyAssignmentResponse>("ListPolicyAssignment", request).await?;
        let (mut policy, mut can_reject) = (Policy::default(), false);
        while let Some(response) = stream.message().await? {
            let mut assignment = response.assignment.unwrap_or_default();
            can_reject |= !assignment.policies.is_empty() || assignment.default_action == REJECT;
            policy.digest = policy.digest.wrapping_add(xxh3_64(&assignment.encode_to_vec()));
            let name = std::mem::take(&mut assignment.name);
            policy.own.extend((name != GLOBAL).then(|| (name, xxh3_64(&assignment.encode_to_vec()))));
        }
        if !can_reject {
            return Ok(None);
        }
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

    /// The FlowSpec routes, which GoBGP can only list whole, and the unicast routes to these prefixes.
    pub(super) async fn list(&mut self, unicast: &[IpNet]) -> Result<Table, Status> {
        let mut table = Table::default();
        for afi in [1, 2] {
            self.list_family((afi, FLOWSPEC), &[], &mut table).await?;
            let prefixes = Vec::from_iter(unicast.iter().copied().filter(|it| nlri::afi(*it) == afi));
            for some in prefixes.chunks(PATHS_A_REQUEST) {
                self.list_family((afi, UNICAST), some, &mut table).await?;
            }
        }
        Ok(table)
    }

    /// How many prefixes the unicast tables hold.
    pub(super) async fn unicast_size(&mut self) -> Result<u64, Status> {
        let mut size = 0;
        for afi in [1, 2] {
            let request =
                GetTableRequest { table_type: self.version.global_table, family: Family::new(afi, UNICAST) };
            let table =
                async { self.stream::<_, GetTableResponse>("GetTable", request).await?.message().await };
            size += match table.await {
                Err(status) if is_refusal(&status) => 0,
                table => table?.map_or(0, |it| it.num_destination),
            };
        }
        Ok(size)
    }

    /// The destinations of our unicast routes. This goes through all that routers have sent, which can take a minute.
    pub(super) async fn search_unicast(mut self) -> Result<Vec<IpNet>, Status> {
        let mut table = Table::default();
        for afi in [1, 2] {
            self.list_family((afi, UNICAST), &[], &mut table).await?;
        }
        Ok(table.ours.keys().filter_map(Key::destination).collect())
    }

    async fn list_family(
        &mut self,
        family: (u8, u8),
        prefixes: &[IpNet],
        table: &mut Table,
    ) -> Result<(), Status> {
        let Version { global_table, no_neighbour, .. } = self.version;
        let is_wanted = family.1 == FLOWSPEC || !prefixes.is_empty();
        let note = |key: Key, path: Path| {
            let is_ours = path.identifier == PATH_IDENTIFIER && path.neighbor_ip == no_neighbour;
            if is_ours {
                table.ours.insert(key.clone(), attributes::actions(&path.pattrs_binary));
                let tagged = key.nlri.iter().chain(attributes::communities(&path.pattrs_binary)).copied();
                table.communities =
                    table.communities.wrapping_add(xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(tagged)));
            }
            if is_ours != path.best && is_wanted {
                table.others_best.insert(key);
            }
        };
        match self.paths((global_table, ""), family, prefixes, note).await {
            // GoBGP has no table for a family that its global `afi-safis` leave out, and no code for that.
            Err(status) if status.message().starts_with("address family") => Ok(()),
            listed => listed,
        }
    }

    async fn paths(
        &mut self,
        (table_type, neighbour): (i32, &str),
        (afi, safi): (u8, u8),
        prefixes: &[IpNet],
        mut note: impl FnMut(Key, Path),
    ) -> Result<(), Status> {
        let (name, family, kind) = (neighbour.into(), Family::new(afi, safi), self.version.exact);
        let prefixes = prefixes.iter().map(|it| TableLookupPrefix { prefix: it.to_string(), kind }).collect();
        let request = ListPathRequest { table_type, name, family, prefixes, enable_only_binary: true };
        let mut stream = self.stream::<_, ListPathResponse>("ListPath", request).await?;
        while let Some(response) = stream.message().await? {
            for mut path in response.destination.into_iter().flat_map(|destination| destination.paths) {
                note(Key { afi, safi, nlri: std::mem::take(&mut path.nlri_binary) }, path);
            }
        }
        Ok(())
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

impl Family {
    fn new(afi: u8, safi: u8) -> Option<Self> {
        Some(Self { afi: afi.into(), safi: safi.into() })
    }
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
