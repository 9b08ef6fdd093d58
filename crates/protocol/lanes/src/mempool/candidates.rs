//! The checked entries that wait at a producer or a proposer for a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{Entry, Height, TransactionId, ValidatorOperation};
use foldhash::HashMap;

use super::coverage::Coverage;
use super::fair_queue::{FairQueue, Ticket};
use crate::environment::Environment;
use crate::{Action, Admission, Payer};

/// An entry's check is out of date after this many blocks. Its entry node then sends it again.
const RETAINED_HEIGHT_COUNT: u64 = 3;

/// Returns whether `entry` is a heartbeat of a validator with a term. After a mass restart its lane
/// waits for that fence, and the fences of all validators can exceed a proposer's batch.
fn is_producer_heartbeat(env: &Environment, entry: &Entry) -> bool {
    let Entry::Validator(transaction) = entry else { return false };
    let (body, terms) = (&transaction.body, env.tip.schedule.get_terms());
    matches!(body.operation, ValidatorOperation::Heartbeat { .. })
        && terms.iter().any(|term| term.producer == body.validator)
}

/// An entry that is queued, or published and not final.
struct Record {
    /// `needs_verification` is cleared once the entry has passed.
    admission: Admission,
    ticket: Ticket,
    check_height: Height,
    /// With short rounds, blocks pass before the entry node would send a queued entry again.
    retention_end: Duration,
}

type Queue = FairQueue<Payer, (TransactionId, Entry)>;

#[derive(Default)]
struct Class {
    queue: Queue,
    /// The entries that await their verification.
    unverified_queue: Queue,
    /// Bytes published since the last block.
    published_bytes: usize,
    has_limited_share: bool,
    /// The value of `verification_count` after the last verification in this class.
    last_verification_count: u64,
}

impl Class {
    fn get_queue(&mut self, admission: &Admission) -> &mut Queue {
        if admission.needs_verification { &mut self.unverified_queue } else { &mut self.queue }
    }
}

#[derive(Default)]
pub(super) struct Candidates {
    classes: BTreeMap<u8, Class>,
    records: HashMap<TransactionId, Record>,
    /// Total cost of each payer's records.
    costs: HashMap<Payer, u64>,
    /// The entry whose verification is in progress, with its size.
    verification: Option<(usize, (TransactionId, Entry))>,
    verification_count: u64,
    /// Whether an entry was added since the flag was last cleared.
    pub has_new_entries: bool,
}

impl Candidates {
    pub fn contains_entry(&self, id: &TransactionId) -> bool {
        self.records.contains_key(id)
    }

    /// Queues an entry, unless its payer's entries that are not final use up the allowance.
    pub fn add_entry(
        &mut self,
        env: &Environment,
        id: TransactionId,
        entry: Entry,
        mut admission: Admission,
    ) {
        let is_urgent = is_producer_heartbeat(env, &entry);
        admission.priority = if is_urgent { 0 } else { admission.priority.saturating_add(1) };
        let Admission { payer, cost, allowance, priority, .. } = admission;
        let total_cost = self.costs.get(&payer).unwrap_or(&0).checked_add(cost);
        let Some(total_cost) =
            total_cost.filter(|&total| total <= allowance && !self.contains_entry(&id))
        else {
            return;
        };
        self.costs.insert(payer, total_cost);
        let class = self.classes.entry(payer.class).or_default();
        class.has_limited_share = !matches!(payer.class, Payer::PLAIN_CLASS | Payer::LARGE_CLASS);
        let retention =
            if class.has_limited_share { Duration::ZERO } else { 2 * env.limits.queue_timeout };
        let (check_height, retention_end) = (env.tip.height, env.get_time() + retention);
        let queue = class.get_queue(&admission);
        let ticket = queue.push_value(payer, priority, entry.get_weight(), (id, entry));
        self.records.insert(id, Record { admission, ticket, check_height, retention_end });
        self.has_new_entries = true;

        let evicted: Vec<_> =
            std::iter::from_fn(|| queue.evict_value(env.limits.window_bytes)).collect();
        evicted.iter().for_each(|(id, _)| self.remove_entry(id));
    }

    /// Starts the verification of one entry, unless one is in progress. Classes take turns, and
    /// one whose verified entries fill its share waits.
    pub fn start_verification(&mut self, env: &mut Environment) {
        if self.verification.is_some() {
            return;
        }
        let classes = self.classes.values_mut().filter(|class| {
            class.unverified_queue.get_weight() > 0
                && class.queue.get_weight() <= env.limits.class_bytes
        });
        let Some(class) = classes.min_by_key(|class| class.last_verification_count) else { return };
        self.verification_count += 1;
        class.last_verification_count = self.verification_count;
        self.verification = class.unverified_queue.pop_value();
        if let Some((_, (_, entry))) = &self.verification {
            env.actions.push(Action::VerifyCandidate(Box::new(entry.clone())));
        }
    }

    /// An invalid entry keeps its record, so it uses its payer's allowance until it is stale.
    pub fn finish_verification(&mut self, is_valid: bool) {
        if let Some((weight, (id, entry))) = self.verification.take()
            && let Some(Record { admission, ticket, .. }) = self.records.get_mut(&id)
            && is_valid
        {
            let class = self.classes.entry(admission.payer.class).or_default();
            // The record may have become stale meanwhile, and the entry been queued again.
            class.unverified_queue.remove_value(*ticket);
            admission.needs_verification = false;
            *ticket =
                class.queue.push_value(admission.payer, admission.priority, weight, (id, entry));
            self.has_new_entries = true;
        }
    }

    /// Returns the size of the queues from which [`Self::take_entry`] can return something.
    pub fn sum_ready_bytes(&self, env: &Environment, has_capacity: bool) -> usize {
        let classes = (self.classes.values())
            .filter(|class| is_next_entry_within(env, class, usize::MAX, has_capacity));
        classes.map(|class| class.queue.get_weight()).sum()
    }

    /// Removes the next entry of at most `max_bytes` that no lane covers, and returns it with its
    /// size. It comes from the class that has published least since the last block. Unless the lane
    /// `has_capacity`, that is a class with a limited share.
    pub fn take_entry(
        &mut self,
        env: &Environment,
        coverage: &Coverage,
        max_bytes: usize,
        has_capacity: bool,
    ) -> Option<(usize, TransactionId, Entry)> {
        loop {
            let classes = self
                .classes
                .values_mut()
                .filter(|class| is_next_entry_within(env, class, max_bytes, has_capacity));
            let class = classes.min_by_key(|class| class.published_bytes)?;
            let (weight, (id, entry)) = class.queue.pop_value()?;
            if !coverage.covers_entry(env, &id, &entry)
                && entry.get_expiry() > env.tip.height
                && has_current_keys(env, self.records.get(&id), &entry)
            {
                class.published_bytes += weight;
                self.records.entry(id).and_modify(|record| record.retention_end = Duration::ZERO);
                return Some((weight, id, entry));
            }
            // If the other lane fails, a retry must not be ignored as a repeat.
            self.remove_entry(&id);
        }
    }

    /// Returns queued entries for a proposal, with an equal part of `max_bytes` for each class. They
    /// stay queued, since another proposal may win. Those of accounts wait for a lane if any works.
    pub fn list_entries(
        &self,
        env: &Environment,
        coverage: &Coverage,
        max_bytes: usize,
    ) -> Vec<Entry> {
        let mut queues: Vec<_> = self.classes.values().map(|class| &class.queue).collect();
        let takes_accounts = coverage.have_all_lanes_failed(env);
        queues.retain(|queue| {
            (queue.iter_values().next()).is_some_and(|(_, (_, entry))| {
                takes_accounts || matches!(entry, Entry::Validator(_))
            })
        });
        queues.sort_by_key(|queue| queue.get_weight());
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        for (index, queue) in queues.iter().enumerate() {
            let end_bytes = total_bytes + (max_bytes - total_bytes) / (queues.len() - index);
            let values = queue.iter_values().filter(|(_, (id, entry))| {
                !coverage.covers_entry(env, id, entry)
                    && has_current_keys(env, self.records.get(id), entry)
            });
            for (weight, (_, entry)) in values {
                if total_bytes >= end_bytes || total_bytes + weight > max_bytes {
                    break;
                }
                total_bytes += weight;
                entries.push(entry.clone());
            }
        }
        entries
    }

    pub fn follow_tip(&mut self, env: &Environment, included_ids: &[TransactionId]) {
        self.classes.values_mut().for_each(|class| class.published_bytes = 0);
        if self.records.is_empty() {
            return *self = Self { verification: self.verification.take(), ..Self::default() };
        }
        let is_stale = |record: &Record| {
            record.check_height.0 + RETAINED_HEIGHT_COUNT <= env.tip.height.0
                && record.retention_end <= env.get_time()
        };
        let stale_records = self.records.iter().filter(|(_, record)| is_stale(record));
        let mut stale_ids: Vec<_> = stale_records.map(|(&id, _)| id).collect();
        stale_ids.sort_unstable();
        included_ids.iter().chain(&stale_ids).for_each(|id| self.remove_entry(id));
    }

    pub fn remove_entry(&mut self, id: &TransactionId) {
        let Some(Record { admission, ticket, .. }) = self.records.remove(id) else { return };
        let Admission { payer, cost, .. } = admission;
        self.classes.entry(payer.class).or_default().get_queue(&admission).remove_value(ticket);
        if let Some(total_cost) = self.costs.remove(&payer).filter(|&total_cost| total_cost > cost)
        {
            self.costs.insert(payer, total_cost - cost);
        }
    }
}

/// A batch states the tip as its check height, so one stale signature would make it invalid.
fn has_current_keys(env: &Environment, record: Option<&Record>, entry: &Entry) -> bool {
    record.is_some_and(|record| !env.tip.keys.has_stale_signer(entry, record.check_height))
}

fn is_next_entry_within(
    env: &Environment,
    class: &Class,
    max_bytes: usize,
    has_capacity: bool,
) -> bool {
    // Validators pay no fee, and a block executes only a few entries with costly checks.
    let has_share = class.published_bytes <= env.limits.class_bytes;
    (if class.has_limited_share { has_share } else { has_capacity })
        && class.queue.iter_values().next().is_some_and(|(weight, _)| weight <= max_bytes)
}
