//! The documented wire format, spoken by an independent client, with invalid variants.

use dervanta_network::*;
use snow::{Builder, TransportState};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::harness::*;

/// Connects to node 0 as node 1.
struct RawClient {
    socket: TcpStream,
    cipher: TransportState,
    request: [u8; 106],
}

impl RawClient {
    async fn connect(cluster: &Cluster) -> Self {
        let prologue = [b"dervanta-transport".as_slice(), &[0, 2], &NETWORK_ID].concat();
        let secret_key = create_secret_key(1);
        let mut noise = Builder::new("Noise_IK_25519_AESGCM_SHA256".parse().unwrap())
            .prologue(&prologue)
            .and_then(|builder| builder.local_private_key(&secret_key))
            .and_then(|builder| builder.remote_public_key(&cluster.peers[0].key.0))
            .and_then(Builder::build_initiator)
            .unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut socket = socket.connect(cluster.peers[0].address.parse().unwrap()).await.unwrap();
        let (mut request, mut response, mut confirmation) = ([0; 106], [0; 58], [0; 16]);
        noise.write_message(&[4; 10], &mut request).unwrap();
        socket.write_all(&request).await.unwrap();
        socket.read_exact(&mut response).await.unwrap();
        noise.read_message(&response, &mut [0; 10]).unwrap();
        let mut cipher = noise.into_transport_mode().unwrap();
        cipher.write_message(&[], &mut confirmation).unwrap();
        socket.write_all(&confirmation).await.unwrap();
        Self { socket, cipher, request }
    }

    fn encrypt_record(&mut self, frame: &[u8]) -> Vec<u8> {
        let mut ciphertext = vec![0; frame.len() + 16];
        self.cipher.write_message(frame, &mut ciphertext).unwrap();
        [(ciphertext.len() as u16).to_be_bytes().as_slice(), &ciphertext].concat()
    }

    async fn send_frame(&mut self, frame: &[u8]) {
        let record = self.encrypt_record(frame);
        self.socket.write_all(&record).await.unwrap();
    }
}

fn encode_fragment(priority: u8, length: u32, offset: u32, payload: &[u8]) -> Vec<u8> {
    [&[priority][..], &length.to_be_bytes(), &offset.to_be_bytes(), payload].concat()
}

async fn wait_for_close(socket: &mut TcpStream) {
    let mut unread_bytes = Vec::new();
    let read = socket.read_to_end(&mut unread_bytes);
    // A reset also counts as a close.
    let result = tokio::time::timeout(std::time::Duration::from_secs(20), read).await;
    assert!(result.is_ok(), "the node did not close the connection");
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
        vec![encode_fragment(6, 0, 0, &[])],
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
            client.send_frame(&frame).await;
        }
        wait_for_close(&mut client.socket).await;
    }
    assert!(node.recorder.messages.lock().is_empty());
}

#[tokio::test]
async fn closes_connection_on_modified_ciphertext() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let mut client = RawClient::connect(&cluster).await;
    let mut record = client.encrypt_record(&encode_fragment(0, 4, 0, &[0; 4]));
    record[12] ^= 1;
    client.socket.write_all(&record).await.unwrap();
    wait_for_close(&mut client.socket).await;
    assert!(node.recorder.messages.lock().is_empty());
}

#[tokio::test]
async fn replayed_request_times_out_and_leaves_link_open() {
    let cluster = Cluster::new(2);
    let timeouts = Timeouts { idle: LONG_DURATION, keepalive: LONG_DURATION, ..SHORT_TIMEOUTS };
    let node = Node::start(cluster.create_config(0), timeouts).await;
    let mut client = RawClient::connect(&cluster).await;
    let mut replay = TcpStream::connect(&cluster.peers[0].address).await.unwrap();
    replay.write_all(&client.request).await.unwrap();
    wait_for_close(&mut replay).await;

    client.send_frame(&encode_fragment(0, 4, 0, &[0, 0, 0, 9])).await;
    assert_eq!(node.wait_for_numbers(1).await, [9]);
    assert_eq!(*node.recorder.link_changes.lock(), [true]);
    assert_eq!(node.get_connection_count(), 1);
}

/// The client's small receive buffer stalls the link, as a small congestion window would.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn sends_control_message_after_few_bulk_bytes_on_a_stalled_link() {
    let cluster = Cluster::new(2);
    let node = start_node_without_timeouts(&cluster).await;
    let mut client = RawClient::connect(&cluster).await;
    node.wait_for_link_changes(&[true]).await;
    node.network.send(PeerId(1), Priority::Bulk, vec![0; 1 << 20].into());
    wait_until(|| node.network.get_statistics().bytes_sent > 0).await;
    node.send_number(PeerId(1), 7);

    let (mut byte_count, mut frame) = (0, vec![Priority::Bulk as u8; 1 << 16]);
    while frame[0] != Priority::Control as u8 {
        let mut record = vec![0; client.socket.read_u16().await.unwrap().into()];
        byte_count += client.socket.read_exact(&mut record).await.unwrap();
        client.cipher.read_message(&record, &mut frame).unwrap();
    }
    assert!(byte_count < 24 << 10, "{byte_count}");
}
