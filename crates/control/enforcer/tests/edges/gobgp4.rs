//! GoBGP 4's API, which Debian 12 does not package.
//!
//! A mock takes calls as `proto/api/gobgp.proto` of version 4 defines them, and has a real GoBGP 3 carry them out.
//! It shows GoBGP's global export policy as the neighbour's own, and can play a version that has no soft reset.

use std::convert::Infallible;

use floodwall_testkit::{GOBGP, Speakers, shell};
use prost::Message;
use tonic::codegen::http;
use tonic::codegen::tokio_stream::{self, StreamExt};
use tonic::transport::{Channel, Server};
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;

use crate::bgp::{DISCARD, expect};
use crate::rig::*;
use crate::vendors::RIB;

const TABLE_TYPE_UNSPECIFIED: i32 = 0;

/// Declares a message with the fields that the mock needs.
macro_rules! message {
    ($name:ident { $($field:ident: $type:ty = ($($how:tt)*)),* }) => {
        #[derive(Clone, PartialEq, Message)]
        struct $name { $(#[prost($($how)*)] $field: $type),* }
    };
}

// `ListPathRequest` has its family in field 3, and `AddPathStreamRequest` its paths.
message!(Call {
    table_type: i32 = (int32, tag = "1"),
    neighbour: String = (string, tag = "2"),
    subjects: Vec<Vec<u8>> = (bytes = "vec", repeated, tag = "3"),
    enable_only_binary: bool = (bool, tag = "9")
});
// `ListPathResponse` and `ListPeerResponse` have one field each, which is a destination or a peer.
message!(Answer { item: Option<Vec<u8>> = (bytes = "vec", optional, tag = "1") });
message!(Peer { state: Option<PeerState> = (message, optional, tag = "5") });
message!(Destination { paths: Vec<Path> = (message, repeated, tag = "2") });
message!(Path {
    best: bool = (bool, tag = "4"),
    neighbor_ip: String = (string, tag = "15"),
    identifier: u32 = (uint32, tag = "18"),
    nlri_binary: Vec<u8> = (bytes = "vec", tag = "20"),
    pattrs_binary: Vec<Vec<u8>> = (bytes = "vec", repeated, tag = "21")
});
message!(PeerState {
    neighbor_address: String = (string, tag = "5"),
    session_state: i32 = (int32, tag = "13"),
    remote_cap: Vec<Vec<u8>> = (bytes = "vec", repeated, tag = "18"),
    local_cap: Vec<Vec<u8>> = (bytes = "vec", repeated, tag = "19")
});
message!(Named { name: String = (string, tag = "1"), direction: i32 = (int32, tag = "2") });
message!(Assignment {
    name: String = (string, tag = "1"),
    policies: Vec<Vec<u8>> = (bytes = "vec", repeated, tag = "4"),
    default_action: i32 = (int32, tag = "5")
});
message!(Reset { soft: bool = (bool, tag = "3"), direction: i32 = (int32, tag = "4") });
message!(Any { type_url: String = (string, tag = "1"), value: Vec<u8> = (bytes = "vec", tag = "2") });

#[derive(Clone, PartialEq, prost::Oneof)]
enum Capability {
    #[prost(bytes, tag = "1")]
    Unknown(Vec<u8>),
    #[prost(bytes, tag = "2")]
    MultiProtocol(Vec<u8>),
    #[prost(bytes, tag = "7")]
    FourOctetAsn(Vec<u8>),
}

fn as_oneof(any: &mut Vec<u8>) {
    let Any { type_url, value } = Any::decode(&*std::mem::take(any)).unwrap();
    match type_url.rsplit('.').next() {
        Some("MultiProtocolCapability") => Capability::MultiProtocol(value),
        Some("FourOctetASNCapability") => Capability::FourOctetAsn(value),
        // Code 200, with a value that is not text.
        _ => Capability::Unknown(vec![0x08, 0xc8, 0x01, 0x12, 0x01, 0xff]),
    }
    .encode(any);
}

/// Rewrites one of version 3's answers as version 4 would give it.
fn translate(method: &str, item: &[u8]) -> Vec<u8> {
    if method == "ListPeer" {
        let mut peer = Peer::decode(item).unwrap();
        let state = peer.state.as_mut().unwrap();
        state.remote_cap.iter_mut().chain(&mut state.local_cap).for_each(as_oneof);
        return peer.encode_to_vec();
    }
    let mut destination = Destination::decode(item).unwrap();
    destination.paths.iter_mut().for_each(|path| path.neighbor_ip = path.neighbor_ip.replace("<nil>", ""));
    destination.encode_to_vec()
}

async fn carry_out(method: String, calls: Streaming<Call>) -> Result<Vec<Answer>, Status> {
    let mut calls: Vec<_> = calls.collect::<Result<_, _>>().await?;
    for call in calls.iter_mut().filter(|_| method != "ListPeer") {
        if call.table_type == TABLE_TYPE_UNSPECIFIED {
            return Err(Status::unknown("unsupported resource: TABLE_TYPE_UNSPECIFIED"));
        }
        call.table_type -= 1;
    }
    let mut gobgp = tonic::client::Grpc::new(Channel::from_static("http://127.0.0.1:50051").connect_lazy());
    gobgp.ready().await.unwrap();
    let (calls, path) = (Request::new(tokio_stream::iter(calls)), format!("/apipb.GobgpApi/{method}"));
    let answers =
        gobgp.streaming(calls, path.parse().unwrap(), ProstCodec::<Call, Answer>::default()).await?;
    let translated = |answer: Answer| Answer { item: answer.item.map(|item| translate(&method, &item)) };
    answers.into_inner().map(|answer| answer.map(translated)).collect().await
}

/// Only a request with no name lists the neighbour's policy.
async fn assignments(call: Named) -> Result<Vec<Answer>, Status> {
    let global = Assignment { name: "global".into(), ..Assignment::default() };
    let mut gobgp = tonic::client::Grpc::new(Channel::from_static("http://127.0.0.1:50051").connect_lazy());
    gobgp.ready().await.unwrap();
    let (request, path) =
        (Request::new(call.clone()), "/apipb.GobgpApi/ListPolicyAssignment".parse().unwrap());
    let answer = gobgp.unary(request, path, ProstCodec::<Named, Answer>::default()).await?.into_inner();
    let own = Assignment { name: "192.0.2.2".into(), ..Assignment::decode(&*answer.item.unwrap()).unwrap() };
    let all = [global].into_iter().chain(call.name.is_empty().then_some(own));
    Ok(all.map(|it| Answer { item: Some(it.encode_to_vec()) }).collect())
}

async fn start(gobgp: &str, can_reset: bool) -> (Speakers, Rig) {
    let speakers = Speakers::with(gobgp);
    let service = service_fn(move |request| serve(request, can_reset));
    tokio::spawn(Server::builder().serve("127.0.0.1:50054".parse().unwrap(), service));
    (speakers, Rig::start("kind = 'bgp'\napi = '127.0.0.1:50054'\nflowspec = {}").await)
}

async fn serve(
    request: http::Request<tonic::body::Body>,
    can_reset: bool,
) -> Result<http::Response<tonic::body::Body>, Infallible> {
    let Some(method) = request.uri().path().strip_prefix("/api.GoBgpService/").map(String::from) else {
        return Ok(Status::unimplemented("unknown service").into_http());
    };
    if method == "ListDefinedSet" {
        return Ok(Status::unknown("there is no such kind of set").into_http());
    }
    if method == "ListPolicyAssignment" {
        let service = service_fn(|call: Request<Named>| async {
            Ok(Response::new(tokio_stream::iter(assignments(call.into_inner()).await?).map(Ok)))
        });
        let mut grpc = tonic::server::Grpc::new(ProstCodec::<Answer, Named>::default());
        return Ok(grpc.server_streaming(service, request).await);
    }
    if method == "ResetPeer" && !can_reset {
        return Ok(Status::unimplemented("unknown method ResetPeer").into_http());
    }
    if method == "ResetPeer" {
        let service = service_fn(|call: Request<Reset>| async move {
            const DIRECTION_OUT: i32 = 2;
            assert_eq!((call.get_ref().soft, call.get_ref().direction), (true, DIRECTION_OUT));
            Ok(Response::new(()))
        });
        return Ok(tonic::server::Grpc::new(ProstCodec::<(), Reset>::default())
            .unary(service, request)
            .await);
    }
    let service = service_fn(move |calls: Request<Streaming<Call>>| {
        let answers = carry_out(method.clone(), calls.into_inner());
        async { Ok(Response::new(tokio_stream::iter(answers.await?).map(Ok))) }
    });
    Ok(tonic::server::Grpc::new(ProstCodec::<Answer, Call>::default()).streaming(service, request).await)
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn routes_are_announced_and_withdrawn_through_version_4s_api() {
    let (speakers, mut rig) = start(GOBGP, true).await;
    rig.install(1, &[filter("10.0.0.7/32", &[]), filter("2001:db8::7/128", &[])]).await;
    let v6 = ("flow6 { dst 2001:db8::7/128; }", DISCARD);
    expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD), v6]).await;

    // After a restart, only the listing tells which routes are ours.
    shell(&format!("{RIB} -a ipv4-flowspec add match destination 10.0.0.9/32 then discard"));
    rig.restart(|_| {}).await;
    rig.install(2, &[filter("2001:db8::7/128", &[])]).await;
    expect(&speakers, &[("flow4 { dst 10.0.0.9/32; }", DISCARD), v6]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_that_a_neighbours_own_policy_withholds_is_not_called_installed() {
    let rejecting = format!("{GOBGP}\n[global.apply-policy.config]\ndefault-export-policy = 'reject-route'");
    let (_speakers, rig) = start(&rejecting, true).await;
    rig.install(1, &[]).await;
    rig.commit(2, &[filter("10.0.0.7/32", &[])]);
    until(Some(2), || rig.lacks().0).await;
    until(true, || rig.reported().1.is_some_and(|it| it.contains("a policy rejects it"))).await;
    assert_eq!((rig.reported().0, rig.targets().len()), (Some(1), 0));
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_soft_reset_that_fails_is_given_as_the_reason() {
    let (_speakers, mut rig) = start(GOBGP, false).await;
    rig.install(1, &[]).await;
    rig.install(2, &[filter("10.0.0.7/32", &[])]).await;
    rig.restart(|_| {}).await;
    until(true, || rig.reported().1.is_some_and(|it| it.contains("reset failed: unknown method"))).await;
}
