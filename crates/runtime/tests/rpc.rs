//! Typed calls over the in-memory and the gRPC transport, and the lifetime of tasks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use userseq_runtime::frame::{self, FrameError};
use userseq_runtime::grpc::{GrpcTransport, create_router};
use userseq_runtime::memory::MemoryNetwork;
use userseq_runtime::{Cancelled, ClusterId, Environment, NodeId, Peer, Request, Rpc, RpcError, WIRE_VERSION};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Request for Echo {
    const SERVICE: &'static str = "test.echo";
    type Response = Bytes;
}

fn serve_echo(rpc: &Rpc) -> Peer {
    rpc.set_identity(ClusterId(1), NodeId(1));
    rpc.register(|Echo(bytes)| async { bytes });
    Peer { id: NodeId(1), address: rpc.address().to_owned() }
}

#[tokio::test(start_paused = true)]
async fn request_for_another_cluster_or_node_is_refused() {
    let network = MemoryNetwork::new(0);
    let server = serve_echo(&network.add_node("server").0);
    for (cluster_id, node_id, is_accepted) in [(1, 1, true), (2, 1, false), (1, 9, false)] {
        let client = network.add_node("client").0;
        client.set_identity(ClusterId(cluster_id), NodeId(2));
        let response = client.call(&Peer { id: NodeId(node_id), ..server.clone() }, &Echo(Bytes::new()), TIMEOUT).await;
        assert_eq!((response.is_ok(), matches!(response, Err(RpcError::Refused(_)))), (is_accepted, !is_accepted));
    }
}

#[tokio::test(start_paused = true)]
async fn paused_node_times_out_and_killed_node_is_unreachable() {
    let network = MemoryNetwork::new(0);
    let ((server, host), client) = (network.add_node("server"), network.add_node("client").0);
    let (peer, request) = (serve_echo(&server), Echo(Bytes::new()));
    client.set_identity(ClusterId(1), NodeId(2));
    host.pause();
    assert_eq!(client.call(&peer, &request, TIMEOUT).await, Err(RpcError::Timeout(TIMEOUT)));
    host.resume();
    assert!(client.call(&peer, &request, TIMEOUT).await.is_ok());
    server.environment().shut_down();
    assert!(matches!(client.call(&peer, &request, TIMEOUT).await, Err(RpcError::Unreachable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_caller_whose_timers_fire_late_extends_its_timeout_up_to_a_limit() {
    let network = MemoryNetwork::new(0);
    let ((server, host), client) = (network.add_node("server"), network.add_node("client").0);
    let (peer, request) = (serve_echo(&server), Echo(Bytes::new()));
    client.set_identity(ClusterId(1), NodeId(2));
    host.pause();
    for (lateness_millis, expected_seconds) in [(5, 60), (1_000, 81), (30_000, 240)] {
        let start_time = tokio::time::Instant::now();
        let starve_caller = tokio::time::advance(TIMEOUT + Duration::from_millis(lateness_millis));
        let (response, ()) = tokio::join!(biased; client.call(&peer, &request, TIMEOUT), starve_caller);
        assert_eq!((response, start_time.elapsed().as_secs()), (Err(RpcError::Timeout(TIMEOUT)), expected_seconds));
    }
}

#[tokio::test]
async fn shutdown_drops_the_tasks_of_a_node_and_of_its_children() {
    let parent = Environment::from_system();
    let (first_child, second_child) = (parent.create_child(), parent.create_child());
    let (sender, mut receiver) = oneshot::channel::<()>();
    let first_task = first_child.spawn(std::future::pending::<()>());
    second_child.spawn(async move {
        let _sender = sender;
        std::future::pending::<()>().await;
    });
    first_child.shut_down();
    assert_eq!(first_task.await, Err(Cancelled));
    assert_eq!(second_child.run_blocking(|| 7).await, 7);
    parent.shut_down();
    parent.wait_until_stopped().await;
    assert_eq!(receiver.try_recv(), Err(oneshot::error::TryRecvError::Closed));
}

#[tokio::test(start_paused = true)]
async fn periodic_tasks_wake_together_whenever_they_started() {
    let (environment, start_time) = (Environment::from_system(), tokio::time::Instant::now());
    let list_wake_times = async |delay_millis, period_millis| {
        tokio::time::sleep(Duration::from_millis(delay_millis)).await;
        let mut times = Vec::new();
        for _ in 0..3 {
            environment.sleep_until_tick(Duration::from_millis(period_millis)).await;
            times.push(start_time.elapsed().as_millis());
        }
        times
    };
    let times = tokio::join!(biased; list_wake_times(0, 500), list_wake_times(130, 1000));
    assert_eq!(times, (vec![500, 1000, 1500], vec![1000, 2000, 3000]));
}

#[test]
fn damaged_or_newer_frames_are_rejected() {
    let bytes = frame::encode("text");
    assert_eq!(frame::decode::<String>(&bytes).as_deref(), Ok("text"));
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        assert_eq!(frame::decode::<String>(&damaged), Err(FrameError::Checksum));
        assert_eq!(frame::decode::<String>(&bytes[..index]), Err(FrameError::Checksum));
    }
    assert!(matches!(frame::decode::<u8>(&bytes), Err(FrameError::Payload(_))), "trailing bytes are accepted");
    assert_eq!(
        frame::decode::<()>(&frame::encode_with_version(2, &())),
        Err(FrameError::Version { found: 2, supported: 1 })
    );
}

#[tokio::test]
async fn request_of_another_release_is_answered_with_the_supported_version() {
    let server = MemoryNetwork::new(0).add_node("server").0;
    serve_echo(&server);
    for version in [WIRE_VERSION - 1, WIRE_VERSION + 1] {
        let response = server.dispatch(Echo::SERVICE, frame::encode_with_version(version, &()).into()).await;
        let payload = frame::verify_with_version(WIRE_VERSION, &response).unwrap();
        let error = frame::decode_payload::<Result<Bytes, RpcError>>(payload).unwrap().unwrap_err().to_string();
        let expected = format!("format version {version} is not supported; this release reads version {WIRE_VERSION}");
        assert!(error.contains(&expected), "{error}");
    }
}

fn create_grpc_rpc(address: String) -> Rpc {
    Rpc::new(Environment::from_system(), Arc::new(GrpcTransport::new(None)), address)
}

/// Returns a server on a free loopback port, and a client of the same cluster.
async fn start_grpc_pair() -> (Rpc, Rpc) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (server, client) =
        (create_grpc_rpc(listener.local_addr().unwrap().to_string()), create_grpc_rpc("client".to_owned()));
    tokio::spawn(axum::serve(listener, create_router(server.clone())).into_future());
    client.set_identity(ClusterId(1), NodeId(2));
    (server, client)
}

#[tokio::test]
async fn grpc_carries_a_large_message() {
    let (server, client) = start_grpc_pair().await;
    let bytes: Bytes = (0..20_000_000_u32).map(|index| index as u8).collect();
    assert!(client.call(&serve_echo(&server), &Echo(bytes.clone()), TIMEOUT).await == Ok(bytes));
}

#[tokio::test]
async fn grpc_cancels_the_handler_when_the_caller_leaves() {
    let (server, client) = start_grpc_pair().await;
    let (handler_sender, mut handler_receiver) = mpsc::unbounded_channel();
    server.set_identity(ClusterId(1), NodeId(1));
    server.register(move |_: Echo| {
        let (sender, receiver) = oneshot::channel();
        handler_sender.send(sender).unwrap();
        async { receiver.await.unwrap() }
    });
    let request = Echo(Bytes::new());
    let mut response_sender = tokio::select! {
        response = client.call_address(server.address(), &request, TIMEOUT) => panic!("unexpected {response:?}"),
        sender = handler_receiver.recv() => sender.unwrap(),
    };
    tokio::time::timeout(TIMEOUT, response_sender.closed()).await.unwrap();
}

#[tokio::test]
async fn grpc_connects_again_after_a_refusal() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let server = create_grpc_rpc(socket.local_addr().unwrap().to_string());
    let (peer, client, request) = (serve_echo(&server), create_grpc_rpc("client".to_owned()), Echo(Bytes::new()));
    client.set_identity(ClusterId(1), NodeId(2));
    assert!(matches!(client.call(&peer, &request, TIMEOUT).await, Err(RpcError::Unreachable(_))));
    tokio::spawn(axum::serve(socket.listen(1).unwrap(), create_router(server)).into_future());
    assert_eq!(client.call(&peer, &request, TIMEOUT).await, Ok(Bytes::new()));
}
