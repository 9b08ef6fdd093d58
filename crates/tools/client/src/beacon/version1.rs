//! The history records no beacon of protocol version 1, so headers link one to that version's last block.

use dervanta_crypto::BlsSignature;
use dervanta_types::api::BeaconResponse;
use dervanta_types::{BlockId, GroupKey, Header, Height};
use futures::{StreamExt, TryStreamExt, stream};

use super::parse_previous_beacon;
use crate::verifier::check_height;
use crate::{NodeClient, NodeError, VerificationError as Error};

/// Maximum number of headers of protocol version 1 that are requested at once.
const MAX_CONCURRENT_HEADER_COUNT: usize = 16;

/// Performs [`super::verify_inputs`] with the ascending `headers`, which must end at `last_id`.
pub(super) fn verify_inputs(
    last_id: BlockId,
    headers: &[Header],
    beacon: &BeaconResponse,
) -> Result<(BlsSignature, GroupKey), Error> {
    let (height, first_header) =
        (beacon.height, headers.first().ok_or(Error::MissingField("header"))?);
    headers.iter().rev().try_fold(last_id, get_verified_parent_id)?;
    check_height(height, first_header.height)?;
    if first_header.beacon != beacon.signature {
        return Err(Error::InvalidBeacon { height, field: "signature" });
    }
    // Nobody can find a second key or message that the true signature verifies under.
    let group = GroupKey { group_id: beacon.group_id, public_key: beacon.group_public_key };
    Ok((parse_previous_beacon(beacon)?, group))
}

/// Returns the verified headers from `height` to the block of `last_height`, which has `block_id`.
pub(super) async fn fetch_headers(
    node: &NodeClient,
    height: Height,
    (last_height, mut block_id): (Height, BlockId),
) -> Result<Vec<Header>, NodeError> {
    // Each header is verified as it arrives, so a node cannot fill the memory with false ones.
    let mut blocks = stream::iter((height.0..=last_height.0).rev())
        .map(|height| node.get_block(Height(height)))
        .buffered(MAX_CONCURRENT_HEADER_COUNT);
    let mut headers = Vec::new();
    while let Some(block) = blocks.try_next().await? {
        let header = block.header.ok_or(Error::MissingField("header"))?;
        block_id = get_verified_parent_id(block_id, &header)?;
        headers.push(header);
    }
    headers.reverse();
    Ok(headers)
}

/// Returns the parent ID of `header`, if that has `block_id` and protocol version 1.
fn get_verified_parent_id(block_id: BlockId, header: &Header) -> Result<BlockId, Error> {
    let is_linked = header.version == 1 && header.compute_id() == block_id;
    if is_linked { Ok(header.parent_id) } else { Err(Error::DisconnectedHeader(header.height)) }
}
