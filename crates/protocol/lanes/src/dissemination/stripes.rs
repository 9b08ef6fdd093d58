//! Erasure coding of large batches, which one long TCP connection would deliver too slowly.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::{LANE_BATCH_OVERHEAD_BYTES, LaneBatch, MAX_BATCH_BYTES, ValidatorId};

use super::pull::Position;
use crate::Stripe;
use crate::environment::Environment;
use crate::topology::GATEWAY_COUNT;

const STRIPE_COUNT: usize = GATEWAY_COUNT;
/// Any this many stripes give the batch. With 30% faulty gateways, 95% of regions get that many.
pub(super) const DATA_STRIPE_COUNT: usize = 5;
const PARITY_STRIPE_COUNT: usize = STRIPE_COUNT - DATA_STRIPE_COUNT;
const MAX_ENCODED_BATCH_BYTES: usize = MAX_BATCH_BYTES + 2 * LANE_BATCH_OVERHEAD_BYTES as usize;

/// The codec needs an even, positive length.
fn compute_stripe_bytes(batch_bytes: usize) -> usize {
    batch_bytes.div_ceil(DATA_STRIPE_COUNT).max(1).next_multiple_of(2)
}

/// Returns whether the sizes and the index of `stripe` are those that an encoder produces.
pub(super) fn is_well_formed(stripe: &Stripe) -> bool {
    let batch_bytes = stripe.batch_bytes as usize;
    batch_bytes <= MAX_ENCODED_BATCH_BYTES
        && stripe.data.len() == compute_stripe_bytes(batch_bytes)
        && usize::from(stripe.index) < STRIPE_COUNT
}

/// Splits a batch of the local producer into signed stripes.
pub(super) fn encode_stripes(env: &Environment, batch: &LaneBatch) -> Vec<Arc<Stripe>> {
    let mut bytes = encode(batch);
    let (batch_bytes, stripe_bytes) = (bytes.len() as u32, compute_stripe_bytes(bytes.len()));
    bytes.resize(DATA_STRIPE_COUNT * stripe_bytes, 0);
    let parts = bytes.chunks(stripe_bytes);
    let parity = reed_solomon_simd::encode(DATA_STRIPE_COUNT, PARITY_STRIPE_COUNT, parts.clone())
        .expect("the stripes have one even length");
    let (term, sequence) = (batch.header.term, batch.header.sequence);
    let sign_stripe = |(data, index)| {
        let signature = Ed25519Signature([0; 64]);
        let mut stripe = Stripe { term, sequence, batch_bytes, index, data, signature };
        let payload = stripe.compute_payload(&env.chain_id);
        stripe.signature = env.tip.keys.sign_payload(Stripe::NAMESPACE, &payload);
        Arc::new(stripe)
    };
    parts.map(<[u8]>::to_vec).chain(parity).zip(0..).map(sign_stripe).collect()
}

/// Returns the batch, or `None` if the producer did not encode one.
fn decode_stripes(stripes: &[Arc<Stripe>]) -> Option<LaneBatch> {
    let (data, parity): (Vec<_>, Vec<_>) = (stripes.iter())
        .map(|stripe| (usize::from(stripe.index), &stripe.data))
        .partition(|&(index, _)| index < DATA_STRIPE_COUNT);
    let parity = parity.into_iter().map(|(index, part)| (index - DATA_STRIPE_COUNT, part));
    let restored =
        reed_solomon_simd::decode(DATA_STRIPE_COUNT, PARITY_STRIPE_COUNT, data.clone(), parity)
            .ok()?;
    let parts: BTreeMap<_, _> =
        restored.iter().map(|(&index, part)| (index, part)).chain(data).collect();
    let bytes = parts.into_values().map(Vec::as_slice).collect::<Vec<_>>().concat();
    decode(bytes.get(..stripes[0].batch_bytes as usize)?).ok()
}

/// The verified stripes of the batches that a root is waiting for.
#[derive(Default)]
pub(super) struct StripeCollector {
    stripes: BTreeMap<Position, Vec<Arc<Stripe>>>,
}

impl StripeCollector {
    /// Adds a well-formed stripe if `producer` signed it, and returns the batch that it completes.
    pub fn add_stripe(
        &mut self,
        env: &Environment,
        producer: ValidatorId,
        stripe: Arc<Stripe>,
    ) -> Option<LaneBatch> {
        let stripes = self.stripes.entry((stripe.term, stripe.sequence)).or_default();
        if stripes.len() == DATA_STRIPE_COUNT
            || stripes.iter().any(|held| held.index == stripe.index)
        {
            return None;
        }
        // Gateways relay without this check, so a failure does not show who is faulty.
        let payload = stripe.compute_payload(&env.chain_id);
        if env.tip.keys.verify_payload(producer, Stripe::NAMESPACE, &payload, &stripe.signature) {
            stripes.push(stripe);
        }
        (stripes.len() == DATA_STRIPE_COUNT).then(|| decode_stripes(stripes))?
    }

    pub fn remove_position(&mut self, position: &Position) {
        self.stripes.remove(position);
    }

    pub fn retain_positions(&mut self, is_pending: impl Fn(&Position) -> bool) {
        self.stripes.retain(|position, _| is_pending(position));
    }
}
