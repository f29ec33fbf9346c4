//! Real sockets, certificates and folders, on loopback.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::routing::{get, post};
use floodwall_keys::{Authority, token_digest};
use floodwall_model::{Member, Role};
use floodwall_node::{Env, Event, Frame, Monitor};
use floodwall_node::{Tokens, http};
use floodwall_process::{self as process, Settings, StartError};
use floodwall_testkit::Ports;
use floodwall_wire::Message;
use floodwall_wire::link::FolderTokens;
use floodwall_wire::link::FromController;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// Long enough for several attempts to connect.
const SOME_ATTEMPTS: Duration = Duration::from_millis(1200);

async fn start(settings: Settings) -> Result<Env, StartError> {
    process::start(settings, &process::Handover::fresh().unwrap()).await
}

struct Site {
    authority: Authority,
    folder: TempDir,
    ports: Ports,
}

impl Site {
    fn new() -> Self {
        let made = Authority::generate().unwrap();
        let authority = Authority::from_pem(&made.cert_pem(), &made.key_pem()).unwrap();
        Self { authority, folder: tempfile::tempdir().unwrap(), ports: Ports::reserve(1) }
    }

    fn address(&self) -> SocketAddr {
        ([127, 0, 0, 1], self.ports.base).into()
    }

    /// A node that takes the cluster to be itself and one other.
    fn settings(&self, (name, role): (&str, Role), other: (&str, Role)) -> Settings {
        let member = |(name, role): (&str, Role)| Member {
            peer: self.address().to_string(),
            ..floodwall_fakes::member(name, role, None)
        };
        Settings {
            me: member((name, role)),
            members: vec![member((name, role)), member(other)],
            credentials: self.authority.issue(&member((name, role)), &[]).unwrap(),
            data_dir: self.folder.path().join("data").join(name),
            peer_listen: (role == Role::Controller).then(|| self.address()),
        }
    }

    async fn start(&self, me: (&str, Role), other: (&str, Role)) -> Env {
        start(self.settings(me, other)).await.unwrap()
    }
}

const CONTROLLER: (&str, Role) = ("ctl", Role::Controller);
const EDGE: (&str, Role) = ("edge", Role::Enforcer);

async fn assert_never_connected(a: &mut Env, b: &mut Env) {
    let either = async {
        tokio::select! { event = a.inbox.recv() => event, event = b.inbox.recv() => event }
    };
    let event = timeout(SOME_ATTEMPTS, either).await;
    assert!(event.is_err(), "{event:?}");
}

#[tokio::test]
async fn nodes_connect_whichever_starts_first_and_carry_large_and_small_messages() {
    let site = Site::new();
    let mut edge = site.start(EDGE, CONTROLLER).await;
    let mut controller = site.start(CONTROLLER, EDGE).await;
    let Event::Up(peer) = controller.inbox.recv().await else { panic!("not up") };
    assert_eq!((&*peer.name, peer.role), EDGE);
    assert!(matches!(edge.inbox.recv().await, Event::Up(_)));

    let large = FromController::Plan((0..20_000_000_u32).map(|index| (index % 251) as u8).collect());
    let small = FromController::Offer(Vec::new(), 0);
    controller.net.send_bulk("edge", &Frame::new(&Message::FromController(large.clone())));
    controller.net.send("edge", &Message::FromController(small.clone()));
    for sent in [small, large] {
        let received = edge.inbox.recv().await;
        assert!(matches!(received, Event::Message(_, Message::FromController(message)) if message == sent));
    }
}

#[tokio::test]
async fn a_certificate_from_another_authority_is_refused_in_either_direction() {
    for foreign in [CONTROLLER, EDGE] {
        let site = Site::new();
        let [mut controller, mut edge] = [site.settings(CONTROLLER, EDGE), site.settings(EDGE, CONTROLLER)];
        let credentials = &mut if foreign == EDGE { &mut edge } else { &mut controller }.credentials;
        let forged = Authority::generate()
            .unwrap()
            .issue(&floodwall_fakes::member(foreign.0, foreign.1, None), &[])
            .unwrap();
        (credentials.cert_pem, credentials.key_pem) = (forged.cert_pem, forged.key_pem);
        let mut controller = start(controller).await.unwrap();
        assert_never_connected(&mut controller, &mut start(edge).await.unwrap()).await;
    }
}

#[tokio::test]
async fn a_valid_certificate_is_refused_unless_a_member_has_its_name_and_role() {
    for stranger in [("other", Role::Enforcer), ("edge", Role::Aggregator)] {
        let site = Site::new();
        let mut controller = site.start(CONTROLLER, EDGE).await;
        let ports = Ports::reserve(1);
        let peer_listen = Some(([127, 0, 0, 1], ports.base).into());
        let settings = Settings { peer_listen, ..site.settings(stranger, CONTROLLER) };
        assert_never_connected(&mut controller, &mut start(settings).await.unwrap()).await;
    }
}

#[tokio::test]
async fn a_node_hangs_up_when_another_than_the_one_it_dialled_answers() {
    let site = Site::new();
    let _other = site.start(("other", Role::Controller), EDGE).await;
    let mut edge = site.start(EDGE, CONTROLLER).await;
    assert!(timeout(SOME_ATTEMPTS, edge.inbox.recv()).await.is_err());
}

#[tokio::test]
async fn a_node_will_not_start_on_another_s_or_a_revoked_certificate_or_on_a_folder_in_use() {
    let site = Site::new();
    let credentials = site.settings(CONTROLLER, EDGE).credentials;
    let borrowed = start(Settings { credentials, ..site.settings(EDGE, CONTROLLER) }).await;
    assert!(matches!(borrowed, Err(StartError::WrongCertificate { .. })));

    let mut replaced = site.settings(EDGE, CONTROLLER);
    replaced.me.key_generation = 1;
    assert!(matches!(start(replaced).await, Err(StartError::Revoked(_))));

    let first = site.start(EDGE, CONTROLLER).await;
    first.disk.open("test", 1).await.unwrap();
    assert!(matches!(start(site.settings(EDGE, CONTROLLER)).await, Err(StartError::InUse(_))));
    drop(first);
    let second = site.start(EDGE, CONTROLLER).await;
    assert!(second.disk.open("test", 2).await.is_err(), "the first run's database is still there");
}

async fn request(address: SocketAddr, line: &str, authorization: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head =
        format!("{line} HTTP/1.1\r\nHost: x\r\nAuthorization: {authorization}\r\nConnection: close\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response[9..12].to_owned()
}

#[tokio::test]
async fn health_and_metrics_need_no_token_reads_need_any_and_changes_need_the_operator_s() {
    let site = Site::new();
    let routes = Router::new()
        .route("/rules", get(async || ()).post(async || ()))
        .route("/rules/{id}", post(async || ()));
    let tokens = Tokens::default();
    tokens.learn(&FolderTokens { digests: ["op", "ro"].map(token_digest).into(), ..Default::default() });
    let routes = http::protect(routes, tokens.clone());
    let (monitor, credentials) = (Monitor::default(), site.settings(EDGE, CONTROLLER).credentials);
    http::serve(
        site.address(),
        |it| process::Handover::fresh()?.listen(it),
        &credentials,
        monitor.clone(),
        tokens,
        routes,
    )
    .await
    .unwrap();

    assert_eq!(request(site.address(), "GET /healthz", "").await, "503");
    monitor.set_ready(true);
    let digest = format!("Bearer {}", token_digest("op"));
    for (line, authorization, status) in [
        ("GET /healthz", "", "200"),
        ("GET /metrics", "", "200"),
        ("GET /rules", "", "401"),
        ("GET /rules", "Bearer wrong", "401"),
        ("GET /rules", "Basic op", "401"),
        ("GET /rules", &digest, "401"),
        ("GET /rules", "bearer ro", "200"),
        ("GET /rules?customer=acme", "Bearer ro", "400"),
        ("POST /rules/counts", "Bearer ro", "403"),
        ("POST /rules", "Bearer ro", "403"),
        ("POST /rules", "Bearer op", "200"),
    ] {
        assert_eq!(request(site.address(), line, authorization).await, status, "{line} with {authorization}");
    }
}
