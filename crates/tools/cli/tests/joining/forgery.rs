//! A faulty API in front of a devnet's node, which holds the key of a retired genesis group.

use axum::extract::Request;
use axum::{Json, Router};
use dervanta_chain::genesis::Genesis;
use dervanta_client::{DrawAnchor, DrawProof, create_http_client_builder};
use dervanta_crypto::merkle::MerkleTree;
use dervanta_crypto::threshold::recover_signature;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_devnet::DevnetManifest;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde_json::{Value, json};
use tokio::net::TcpListener;

/// A consistent false history, in which draw 0 has another beacon and creator, and a transaction failed.
#[derive(Clone)]
pub struct Forgery {
    pub draw_proof: DrawProof,
    pub receipt_proof: ReceiptProof,
    pub state: CertifiedState,
}

impl Forgery {
    /// `draw_proof` is a true proof whose certification starts at genesis.
    pub fn new(manifest: &DevnetManifest, mut draw_proof: DrawProof, mut receipt: Receipt) -> Self {
        let (chain_id, group) = (manifest.chain_id, draw_proof.genesis.group_keys[0]);
        let anchor = draw_proof.anchor.take().unwrap();
        let (height, previous_beacon) = (draw_proof.beacon.height, BlsSignature([7; 48]));
        let signature = sign_message(
            manifest,
            &compute_beacon_message(&chain_id, height, Some(&previous_beacon)),
        );
        let randomness = compute_randomness(&chain_id, Some(&signature));
        draw_proof.beacon = BeaconResponse {
            height,
            signature,
            previous_signature: previous_beacon.0.to_vec(),
            randomness,
            group_id: group.group_id,
            group_public_key: group.public_key,
        };
        let mut record = anchor.draw.record.leaf;
        record.draw.creator = AccountId(7);
        receipt.outcome = Outcome::Failed(Failure::SoldOut);
        let receipt_tree = MerkleTree::from_leaves([receipt.compute_leaf_hash()]);

        let mut state = anchor.certification.unwrap().state;
        let (block_id, timestamp_ms) = (state.certificate.statement.block_id, get_unix_time_ms());
        let entry = HistoryEntry {
            block: HistoryBlock::Recorded(BlockRecord {
                block_id,
                timestamp_ms,
                beacon: previous_beacon,
                group,
                active_group_count: 1,
            }),
            receipt_root: receipt_tree.get_root(),
            draw_root: compute_list_root(&[&record]),
            ..anchor.draw.history.leaf
        };
        let mut history = History::default();
        let records: Vec<_> = (1..height.0).map(|_| history.append_entry(entry.clone())).collect();
        let entry_height = Height(height.0 - 1);
        let load_record = |height: Height| records.get(height.to_index() - 1).cloned();
        let entry_proof = prove_history_entry(entry_height, entry_height, load_record).unwrap();

        state.summary.history = history.get_root();
        let statement = StateStatement {
            height: Height(1000),
            block_id,
            timestamp_ms,
            state_root: state.summary.compute_root(),
        };
        let signature = sign_message(manifest, &statement.compute_message(&chain_id));
        state.certificate = StateCertificate { statement, group_id: group.group_id, signature };
        let group_keys = draw_proof.genesis.group_keys.clone();
        let key_path =
            KeyPath { start_keys: compute_list_root(&group_keys), steps: Vec::new(), group_keys };
        draw_proof.anchor = Some(DrawAnchor {
            successor: None,
            history_root: state.summary.history,
            draw: FinishedDrawProof {
                record: prove_list_element(&[record], 0).unwrap(),
                history: entry_proof.clone(),
            },
            beacon: Some(BeaconProof { history: entry_proof.clone(), headers: Vec::new() }),
            certification: Some(Certification { key_path, state }),
        });
        let receipt = LeafProof { leaf: receipt, path: receipt_tree.prove_leaf(0).unwrap() };
        Self { draw_proof, receipt_proof: ReceiptProof { receipt, history: entry_proof }, state }
    }

    /// Serves the forgery, and the true answers of `node_url` to all other requests. Returns its URL.
    pub async fn start_server(&self, node_url: &str) -> String {
        let (forgery, node_url) = (self.clone(), node_url.to_owned());
        let answer_request = async move |request: Request| {
            if let Some(body) = forgery.forge_response(request.uri().path()) {
                return (axum::http::StatusCode::OK, Json(body));
            }
            let client = create_http_client_builder().build().unwrap();
            let response = client.get(format!("{node_url}{}", request.uri())).send().await.unwrap();
            (response.status(), Json(response.json().await.unwrap()))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer_request)).into_future());
        url
    }

    fn forge_response(&self, path: &str) -> Option<Value> {
        let (anchor, state, height) =
            (self.draw_proof.anchor.as_ref()?, self.state, self.state.get_height());
        let wrap_proof = |proof: Value| {
            json!(HistoryResponse { height, state: Some(state), root: anchor.history_root, proof })
        };
        Some(match path.split('/').skip(2).collect::<Vec<_>>()[..] {
            ["beacons", _] => json!(self.draw_proof.beacon),
            ["draws", _] => {
                json!(RecordResponse { height, record: &anchor.draw.record.leaf.draw, proof: None })
            }
            ["history", "blocks", _] => wrap_proof(json!(anchor.beacon.as_ref()?.history)),
            ["history", "draws", _] => wrap_proof(json!(anchor.draw)),
            ["receipts"] => {
                let id = self.receipt_proof.receipt.leaf.transaction_id;
                let result =
                    json!({ "id": id, "status": "failed", "receipt_proof": self.receipt_proof });
                json!({ "height": height, "state": state, "results": [result] })
            }
            _ => return None,
        })
    }
}

/// Returns the signature of genesis group 0, from the identity keys of its members.
fn sign_message(manifest: &DevnetManifest, message: &Hash) -> BlsSignature {
    let membership = Genesis::open(&manifest.genesis_directory).unwrap().load_membership().unwrap();
    let group = &membership.get_active_groups()[0];
    let sign_share = |(index, id): (u16, &ValidatorId)| {
        let keys = KeyDirectory::open(&manifest.nodes[id.to_index()].key_directory).unwrap();
        (index, group.recover_share(index, keys.get_identity()).sign(&message.0))
    };
    let shares: Vec<_> =
        (0..).zip(&group.members).map(sign_share).take(group.get_threshold()).collect();
    recover_signature(&shares, shares.len()).unwrap()
}
