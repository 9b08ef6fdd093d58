//! Downloads what decides a draw.

use dervanta_types::api::{MAX_PAGE_SIZE, ReadOptions};
use dervanta_types::*;
use futures::{StreamExt, TryStreamExt, stream};

use super::{DrawProgress, DrawStage, ProgressObserver, VerifiedDraw};
use super::{get_beacon_height, recompute_winners};
use crate::read::check_entry_count;
use crate::{Client, ClientError, NodeClient, NodeError, Verified, VerifiedBeacon};

/// Maximum number of pages of a ticket list that are requested at once.
const MAX_CONCURRENT_PAGE_COUNT: usize = 4;

impl Client {
    /// Recomputes the winners of a closed or settled draw from its ticket list and its beacon.
    pub async fn verify_draw(&self, draw_id: DrawId) -> Result<VerifiedDraw, ClientError> {
        self.verify_draw_with_progress(draw_id, &|_| ()).await
    }

    /// Performs [`Self::verify_draw`], and reports its progress.
    pub async fn verify_draw_with_progress(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<VerifiedDraw, ClientError> {
        let read_draw = || async {
            let draw = self.get_draw(draw_id).await?;
            let beacon_height = get_beacon_height(&draw.value)
                .ok_or_else(|| ClientError::DrawNotClosed(draw_id, draw.value.status.clone()))?;
            Ok((draw, beacon_height))
        };
        let (Verified { height, value: draw }, beacon_height) =
            self.retry_draw_read(read_draw).await?;
        let beacon = self.get_draw_beacon(&draw, beacon_height).await?;
        let purchases = self.download_tickets(draw_id, &draw, None, on_progress).await?;
        let winners = recompute_winners(draw_id, &draw, &purchases, &beacon)?;
        Ok(VerifiedDraw { height, draw, purchases, beacon, winners })
    }

    /// Returns the beacon of `height` that decides the verified `draw`.
    pub(super) async fn get_draw_beacon(
        &self,
        draw: &Draw,
        height: Height,
    ) -> Result<VerifiedBeacon, ClientError> {
        match draw.get_previous_beacon() {
            Some(previous) => Ok(self.verifier.verify_previous_beacon(previous)?),
            None => self.get_beacon(height).await,
        }
    }

    /// Returns the verified ticket list of the verified `draw`, whose sales have ended.
    pub(crate) async fn download_tickets(
        &self,
        draw_id: DrawId,
        draw: &Draw,
        root_height: Option<Height>,
        on_progress: ProgressObserver<'_>,
    ) -> Result<Vec<Purchase>, ClientError> {
        // Each page has its own timeout, so the time for the whole list grows with their number.
        let page_count = draw.purchase_count / MAX_PAGE_SIZE as u32;
        let transfer_time = self.config.request_timeout.saturating_mul(page_count);
        let read_timeout = self.config.read_timeout.saturating_add(transfer_time);
        (self.endpoints)
            .read_within(read_timeout, |node| {
                self.fetch_tickets(node, draw_id, draw, root_height, on_progress)
            })
            .await
    }

    /// Downloads and verifies the ticket list. Pages must be full, so the certified
    /// `purchase_count` bounds both the memory and the number of requests.
    async fn fetch_tickets(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
        draw: &Draw,
        root_height: Option<Height>,
        on_progress: ProgressObserver<'_>,
    ) -> Result<Vec<Purchase>, NodeError> {
        // The list of a closed draw never changes, so a node that is not synced may serve it.
        let options = ReadOptions { allow_stale: true, ..self.get_read_options() };
        let (stage, total_count) = (DrawStage::FetchingPurchases, draw.purchase_count as usize);
        let mut pages = stream::iter((0..draw.purchase_count).step_by(MAX_PAGE_SIZE))
            .map(|cursor| async move {
                let expected_count = MAX_PAGE_SIZE.min(total_count - cursor as usize);
                let index = Some(cursor.into());
                let fetch_page =
                    || node.get_tickets_at(draw_id, root_height, index, expected_count, options);
                let page = match cursor {
                    0 => fetch_page().await?,
                    _ => self.endpoints.retry_page(fetch_page).await?,
                };
                check_entry_count(expected_count, page.purchases.len())?;
                Ok::<_, NodeError>(page.purchases)
            })
            .buffered(MAX_CONCURRENT_PAGE_COUNT);
        let mut purchases = Vec::new();
        while let Some(page) = pages.try_next().await? {
            purchases.extend(page);
            on_progress(DrawProgress { stage, completed_count: purchases.len(), total_count });
        }
        self.verifier.verify_tickets(draw, &purchases, on_progress)?;
        Ok(purchases)
    }
}
