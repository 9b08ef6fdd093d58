//! The draw events of a final block.

use dervanta_api::{Access, ReadResult};
use dervanta_types::{DrawEvent, DrawEventPage, Height};

use super::ProofService;

impl ProofService {
    pub(crate) fn load_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage> {
        let recent = self.head.read_state().recent.clone();
        let entry = self
            .stored
            .load_results(&recent, height, access)?
            .filter(|entry| !entry.is_imported)
            .ok_or_else(|| self.stored.create_results_error("execution result", height))?;
        let changes = entry.results.draw_changes.get(offset..).unwrap_or_default();
        let (mut events, mut entry_count) = (Vec::new(), 0);
        for change in changes {
            let event = DrawEvent::new(height, change);
            entry_count += 1 + event.winners.as_ref().map_or(0, Vec::len);
            events.push(event);
            if entry_count >= max_entry_count {
                break;
            }
        }
        Ok(DrawEventPage { is_last: events.len() == changes.len(), events })
    }
}
