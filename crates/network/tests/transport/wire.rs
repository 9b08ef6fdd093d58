//! The documented wire format, spoken by an independent client, with invalid variants.

use dervanta_network::*;
use quinn::{ClientConfig, Connection, Endpoint, RecvStream, SendStream};
use snow::Builder;

use crate::{harness::*, tls::create_client_crypto};

const HANDSHAKE_STREAM_INDEX: usize = 2;
const STREAM_WINDOW_BYTES: u32 = 384 << 10;

/// Connects to node 0 as node 1.
struct RawClient {
    connection: Connection,
    streams: Vec<(SendStream, RecvStream)>,
}

impl RawClient {
    async fn open_streams(cluster: &Cluster) -> Self {
        let endpoint = Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
        let mut transport_config = quinn::TransportConfig::default();
        transport_config.stream_receive_window(STREAM_WINDOW_BYTES.into());
        let mut config = ClientConfig::new(create_client_crypto().unwrap());
        config.transport_config(transport_config.into());
        let address = cluster.peers[0].address.parse().unwrap();
        let connection = endpoint.connect_with(config, address, "dervanta").unwrap().await.unwrap();
        let mut streams = Vec::new();
        for _ in Priority::ALL {
            streams.push(connection.open_bi().await.unwrap());
        }
        Self { connection, streams }
    }

    /// Runs the handshake, and returns its request.
    async fn run_handshake(&mut self, cluster: &Cluster) -> [u8; 106] {
        let mut binding = [0; 32];
        self.connection
            .export_keying_material(&mut binding, b"EXPORTER-Channel-Binding", &[])
            .unwrap();
        let prologue = [b"dervanta-transport".as_slice(), &[0, 2], &NETWORK_ID, &binding].concat();
        let secret_key = create_secret_key(1);
        let mut noise = Builder::new("Noise_IK_25519_AESGCM_SHA256".parse().unwrap())
            .prologue(&prologue)
            .and_then(|builder| builder.local_private_key(&secret_key))
            .and_then(|builder| builder.remote_public_key(&cluster.peers[0].key.0))
            .and_then(Builder::build_initiator)
            .unwrap();
        let (sender, receiver) = &mut self.streams[HANDSHAKE_STREAM_INDEX];
        let (mut request, mut response, mut confirmation) = ([0; 106], [0; 58], [0; 16]);
        noise.write_message(&[2; 10], &mut request).unwrap();
        sender.write_all(&request).await.unwrap();
        receiver.read_exact(&mut response).await.unwrap();
        noise.read_message(&response, &mut [0; 10]).unwrap();
        noise.into_transport_mode().unwrap().write_message(&[], &mut confirmation).unwrap();
        sender.write_all(&confirmation).await.unwrap();
        request
    }

    async fn connect(cluster: &Cluster) -> Self {
        let mut client = Self::open_streams(cluster).await;
        client.run_handshake(cluster).await;
        client
    }

    async fn send_frame(&mut self, stream_index: usize, frame: &[u8]) {
        let record = [(frame.len() as u16).to_be_bytes().as_slice(), frame].concat();
        // The node may close the connection as soon as it has read the length.
        let _ = self.streams[stream_index].0.write_all(&record).await;
    }

    async fn wait_for_close(&self) {
        wait_until(|| self.connection.close_reason().is_some()).await;
    }
}

fn encode_fragment(priority: u8, length: u32, offset: u32, payload: &[u8]) -> Vec<u8> {
    [&[priority][..], &length.to_be_bytes(), &offset.to_be_bytes(), payload].concat()
}

/// Starts node 0 so that only an invalid input closes its connections.
async fn start_node_without_timeouts(cluster: &Cluster) -> Node {
    let timeouts =
        Timeouts { idle: LONG_DURATION, keepalive: LONG_DURATION, ..Timeouts::default() };
    Node::start(cluster.create_config(0), timeouts).await
}

#[tokio::test]
async fn closes_connection_on_invalid_frames() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let first_half = encode_fragment(0, 4, 0, &[0; 2]);
    let invalid_sequences = [
        vec![Vec::new()],
        vec![encode_fragment(5, 0, 0, &[])],
        vec![encode_fragment(0, (64 << 10) + 1, 0, &[0])],
        vec![encode_fragment(1, (512 << 10) + 1, 0, &[0])],
        vec![encode_fragment(2, (8 << 20) + 1, 0, &[0])],
        vec![encode_fragment(2, 20_000, 0, &[0; 16385])],
        vec![encode_fragment(0, 1, 0, &[0; 2])],
        vec![encode_fragment(0, 4, 2, &[0; 2])],
        vec![first_half.clone(), first_half.clone()],
        vec![first_half, encode_fragment(0, 3, 2, &[0])],
    ];
    for frames in invalid_sequences {
        let mut client = RawClient::connect(&cluster).await;
        for frame in frames {
            let stream_index = frame.first().map_or(0, |&priority| priority.min(2));
            client.send_frame(stream_index.into(), &frame).await;
        }
        client.wait_for_close().await;
    }
    assert!(node.recorder.messages.lock().is_empty());
}

#[tokio::test]
async fn closes_connection_on_a_fragment_of_another_priority() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let mut client = RawClient::connect(&cluster).await;
    client.send_frame(0, &encode_fragment(1, 4, 0, &[0; 4])).await;
    client.wait_for_close().await;
    assert!(node.recorder.messages.lock().is_empty());
}

#[tokio::test]
async fn refuses_the_request_of_another_tls_session_and_leaves_link_open() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let mut client = RawClient::open_streams(&cluster).await;
    let request = client.run_handshake(&cluster).await;
    let mut other_client = RawClient::open_streams(&cluster).await;
    let (sender, receiver) = &mut other_client.streams[HANDSHAKE_STREAM_INDEX];
    sender.write_all(&request).await.unwrap();
    assert!(receiver.read_exact(&mut [0]).await.is_err(), "the node sent a response");

    client.send_frame(0, &encode_fragment(0, 4, 0, &[0, 0, 0, 9])).await;
    assert_eq!(node.wait_for_numbers(1).await, [9]);
    assert_eq!(*node.recorder.link_changes.lock(), [true]);
    assert_eq!(node.get_connection_count(), 1);
}

/// The client reads only its `Control` stream.
#[tokio::test]
async fn sends_control_message_while_the_other_streams_are_stalled() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let mut client = RawClient::connect(&cluster).await;
    node.wait_for_link_changes(&[true]).await;
    node.network.send(PeerId(1), Priority::Bulk, vec![0; MAX_BULK_MESSAGE_BYTES].into());
    node.network.send(PeerId(1), Priority::Normal, vec![0; MAX_NORMAL_MESSAGE_BYTES].into());
    wait_until(|| {
        node.network.get_statistics().bytes_sent > (2 * STREAM_WINDOW_BYTES - 100).into()
    })
    .await;
    node.send_number(PeerId(1), 7);

    let mut record = [0; 15];
    client.streams[0].1.read_exact(&mut record).await.unwrap();
    assert_eq!(record[2..], encode_fragment(0, 4, 0, &[0, 0, 0, 7]));
}
