//! Complete lists of validators, groups and DKGs, from a node that the caller trusts.

use anyhow::Result;
use dervanta_client::NodeClient;
use dervanta_types::api::ReadOptions;
use dervanta_types::{Height, MAX_VIEW_PAGE_SIZE, MembershipView};

/// Returns the height of the last page, and every entry from the ID `first_id`.
pub async fn fetch_views<V: MembershipView>(
    node: &NodeClient,
    first_id: u32,
    options: ReadOptions,
) -> Result<(Height, Vec<V>)> {
    let (mut views, mut cursor) = (Vec::new(), first_id.into());
    loop {
        let page = node.get_view_page(cursor, MAX_VIEW_PAGE_SIZE, options).await?;
        views.extend(page.entries);
        match page.next_cursor {
            Some(next_cursor) => cursor = next_cursor,
            None => return Ok((page.height, views)),
        }
    }
}
