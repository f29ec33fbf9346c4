//! The three calls of GoBGP 3's gRPC API that the edge needs.
//!
//! Routes cross in BGP's own encoding, so only a few fields of a few messages matter, and they are declared
//! here by their numbers in `gobgp.proto`.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::codegen::tokio_stream;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use super::changes::Change;
use super::routes::{self, Key};

/// Marks a route as floodwall's.
const PATH_IDENTIFIER: u32 = 0xf100d;
/// How GoBGP shows the neighbour of a route that it did not learn from one.
const NO_NEIGHBOUR: &str = "<nil>";
const ESTABLISHED: i32 = 6;
/// Keeps a request well under gRPC's limit of 4 MiB.
const PATHS_A_REQUEST: usize = 1000;

pub(super) struct Gobgp(Grpc<Channel>);

impl Gobgp {
    /// Connects when first used, and again after a failure.
    pub(super) fn new(api: SocketAddr) -> Self {
        let endpoint = Endpoint::from_shared(format!("http://{api}")).expect("an address makes a valid URL");
        Self(Grpc::new(endpoint.connect_lazy()))
    }

    /// The kinds of route, as AFI and SAFI, that both ends of some established session have agreed to exchange.
    pub(super) async fn negotiated(&mut self) -> Result<BTreeSet<(u8, u8)>, Status> {
        let method = PathAndQuery::from_static("/apipb.GobgpApi/ListPeer");
        let codec = ProstCodec::<_, ListPeerResponse>::default();
        let mut stream =
            self.ready().await?.server_streaming(Request::new(()), method, codec).await?.into_inner();
        let mut negotiated = BTreeSet::new();
        while let Some(response) = stream.message().await? {
            let state = response.peer.and_then(|peer| peer.state);
            if let Some(state) = state.filter(|state| state.session_state == ESTABLISHED) {
                negotiated.extend(families(&state.local_cap).intersection(&families(&state.remote_cap)));
            }
        }
        Ok(negotiated)
    }

    /// Our routes of these kinds in the global table.
    pub(super) async fn list(&mut self, safis: &[u8]) -> Result<Vec<Key>, Status> {
        let mut keys = Vec::new();
        for (afi, safi) in safis.iter().flat_map(|safi| [(1, *safi), (2, *safi)]) {
            match self.list_family(afi, safi).await {
                // GoBGP has no table for a family that its global `afi-safis` leave out, and no code for that.
                Err(status) if status.message().starts_with("address family") => {}
                listed => keys.extend(listed?),
            }
        }
        Ok(keys)
    }

    async fn list_family(&mut self, afi: u8, safi: u8) -> Result<Vec<Key>, Status> {
        let request = ListPathRequest { family: Family::new(afi, safi), enable_only_binary: true };
        let method = PathAndQuery::from_static("/apipb.GobgpApi/ListPath");
        let codec = ProstCodec::<_, ListPathResponse>::default();
        let mut stream =
            self.ready().await?.server_streaming(Request::new(request), method, codec).await?.into_inner();
        let mut keys = Vec::new();
        while let Some(response) = stream.message().await? {
            let paths = response.destination.into_iter().flat_map(|destination| destination.paths);
            let ours =
                paths.filter(|path| path.identifier == PATH_IDENTIFIER && path.neighbor_ip == NO_NEIGHBOUR);
            keys.extend(ours.map(|path| Key { afi, safi, nlri: path.nlri_binary }));
        }
        Ok(keys)
    }

    /// Makes the changes in the order given.
    pub(super) async fn update(&mut self, changes: &[Change]) -> Result<(), Status> {
        let paths = changes.iter().cloned().map(|(key, route)| match route {
            Some(route) => Path::new(key, route.attributes, false),
            None => Path::new(key, routes::attributes(Ipv4Addr::UNSPECIFIED.into(), &[]), true),
        });
        let paths: Vec<_> = paths.collect();
        let requests: Vec<_> = paths
            .chunks(PATHS_A_REQUEST)
            .map(|paths| AddPathStreamRequest { paths: paths.to_vec() })
            .collect();
        let method = PathAndQuery::from_static("/apipb.GobgpApi/AddPathStream");
        let codec = ProstCodec::<_, ()>::default();
        self.ready()
            .await?
            .client_streaming(Request::new(tokio_stream::iter(requests)), method, codec)
            .await?;
        Ok(())
    }

    async fn ready(&mut self) -> Result<&mut Grpc<Channel>, Status> {
        self.0.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(&mut self.0)
    }
}

fn families(capabilities: &[Any]) -> BTreeSet<(u8, u8)> {
    let multiprotocol = capabilities.iter().filter(|any| any.type_url.ends_with(".MultiProtocolCapability"));
    multiprotocol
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
    #[prost(message, repeated, tag = "3")]
    paths: Vec<Path>,
}

#[derive(Clone, PartialEq, Message)]
struct ListPathRequest {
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
struct ListPeerResponse {
    #[prost(message, optional, tag = "1")]
    peer: Option<Peer>,
}

#[derive(Clone, PartialEq, Message)]
struct Peer {
    #[prost(message, optional, tag = "5")]
    state: Option<PeerState>,
}

#[derive(Clone, PartialEq, Message)]
struct PeerState {
    #[prost(int32, tag = "13")]
    session_state: i32,
    #[prost(message, repeated, tag = "18")]
    remote_cap: Vec<Any>,
    #[prost(message, repeated, tag = "19")]
    local_cap: Vec<Any>,
}

#[derive(Clone, PartialEq, Message)]
struct Any {
    #[prost(string, tag = "1")]
    type_url: String,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
struct MultiProtocolCapability {
    #[prost(message, optional, tag = "1")]
    family: Option<Family>,
}
