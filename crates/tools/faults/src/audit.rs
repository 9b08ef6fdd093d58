//! The checks of the logs of correct nodes, at the end of every schedule.

use std::collections::{BTreeMap, BTreeSet};

use super::node_log::{Event, Round, TermStart};

/// What the logs show.
#[derive(Debug, Default)]
pub(super) struct Audit {
    pub failures: Vec<String>,
    /// Number of times that a correct node banned a Byzantine one.
    pub liar_ban_count: u64,
    /// Validators that a final block slashed.
    pub slashed_validators: BTreeSet<usize>,
    /// Lowest view in which each height was committed.
    commit_views: BTreeMap<u64, u64>,
    /// ID of the first batch of each term of a correct producer.
    first_batch_ids: BTreeMap<String, String>,
}

impl Audit {
    /// Checks the whole log of the correct node `index`, over all of its starts.
    pub fn check_log(&mut self, index: usize, events: &[Event], liars: &[usize]) {
        for event in events {
            match event {
                Event::Executed((height, view)) => {
                    let lowest_view = self.commit_views.entry(*height).or_insert(*view);
                    *lowest_view = (*lowest_view).min(*view);
                }
                Event::Banned(peer, _) if liars.contains(peer) => self.liar_ban_count += 1,
                Event::Banned(_, line) => {
                    self.failures.push(format!("node {index} banned a correct node: {line}"));
                }
                Event::Panicked(line) => self.failures.push(format!("node {index}: {line}")),
                Event::Slashed(validator) => _ = self.slashed_validators.insert(*validator),
                Event::TermStarted(start) if !liars.contains(&start.producer) => {
                    let TermStart { term, producer, batch_id, .. } = start;
                    let known_id = self.first_batch_ids.insert(term.clone(), batch_id.clone());
                    if known_id.is_some_and(|known_id| known_id != *batch_id) {
                        self.failures.push(format!("node {producer} started term {term} twice"));
                    }
                }
                Event::Started(_) | Event::Lied(_) | Event::Voted(..) | Event::TermStarted(_) => {}
            }
        }
    }

    /// Checks that a view has at most one prepare vote, and at most one commit or skip vote.
    pub fn check_votes(&mut self, index: usize, events: &[Event]) {
        let mut votes = BTreeMap::<(Round, bool), &str>::new();
        for event in events {
            let Event::Voted(round @ (height, view), kind) = event else { continue };
            let first_kind = *votes.entry((*round, kind.starts_with("Prepare"))).or_insert(kind);
            if first_kind != kind {
                self.failures.push(format!(
                    "node {index} voted {first_kind} and {kind} at height {height} in view {view}"
                ));
            }
        }
        if votes.is_empty() {
            self.failures.push(format!("node {index} has logged no vote"));
        }
    }

    /// Checks that the logs so far show no slashing outside `exempt_nodes`.
    pub fn check_slashings(&mut self, exempt_nodes: &[usize]) {
        for validator in self.slashed_validators.iter().filter(|id| !exempt_nodes.contains(id)) {
            self.failures.push(format!("the chain slashed the correct validator {validator}"));
        }
    }

    /// Returns the number of heights that were committed in each view.
    pub fn count_views(&self) -> BTreeMap<u64, u64> {
        let mut counts = BTreeMap::new();
        for &view in self.commit_views.values() {
            *counts.entry(view).or_default() += 1;
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use dervanta_devnet::log::parse_events;

    use super::*;

    const PREPARE_LINE: &str =
        r#"{"event":"vote_signed","height":3,"view":0,"kind":"Prepare(aa)"}"#;
    const SKIP_LINE: &str = r#"{"event":"vote_signed","height":3,"view":0,"kind":"Skip"}"#;
    const TERM_LINE: &str =
        r#"{"event":"term_started","term":"2@9","producer":6,"end_height":21,"batch":"aa"}"#;

    fn audit_lines(lines: &[&str]) -> Audit {
        let events = Event::select_events(&parse_events(&lines.join("\n"))).unwrap();
        let mut audit = Audit::default();
        audit.check_log(0, &events, &[7]);
        audit.check_votes(0, &events);
        audit.check_slashings(&[7]);
        audit
    }

    #[test]
    fn reports_two_first_batches_of_a_correct_producer() {
        assert_eq!(audit_lines(&[SKIP_LINE, TERM_LINE, TERM_LINE]).failures.len(), 0);
        let conflicting_line = TERM_LINE.replace("aa", "bb");
        assert_eq!(audit_lines(&[SKIP_LINE, TERM_LINE, &conflicting_line]).failures.len(), 1);
    }

    #[test]
    fn accepts_consistent_votes_and_ban_and_slashing_of_liar() {
        let audit = audit_lines(&[
            PREPARE_LINE,
            SKIP_LINE,
            PREPARE_LINE,
            r#"{"event":"vote_signed","height":3,"view":1,"kind":"Commit(bb)"}"#,
            r#"{"event":"peer_banned","peer":7,"cause":"invalid_share"}"#,
            r#"{"event":"validator_slashed","validator":7,"height":3}"#,
            r#"{"event":"block_executed","height":3,"view":1,"proposer":2}"#,
        ]);
        assert_eq!((audit.failures.len(), audit.liar_ban_count), (0, 1));
        assert_eq!(audit.count_views(), BTreeMap::from([(1, 1)]));
    }

    #[test]
    fn reports_conflicting_votes_bans_slashings_panics_and_missing_votes() {
        for lines in [
            [PREPARE_LINE, r#"{"event":"vote_signed","height":3,"view":0,"kind":"Prepare(bb)"}"#],
            [SKIP_LINE, r#"{"event":"vote_signed","height":3,"view":0,"kind":"Commit(aa)"}"#],
            [SKIP_LINE, r#"{"event":"peer_banned","peer":6,"cause":"invalid_share"}"#],
            [SKIP_LINE, r#"{"event":"validator_slashed","validator":6,"height":3}"#],
            [SKIP_LINE, "thread 'executor' panicked at src/lib.rs:1:1:"],
            [
                r#"{"event":"started","height":1}"#,
                r#"{"event":"block_executed","height":1,"view":0}"#,
            ],
        ] {
            assert_eq!(audit_lines(&lines).failures.len(), 1, "{lines:?}");
        }
    }

    #[test]
    fn fails_on_an_event_without_its_fields() {
        assert!(Event::select_events(&parse_events(r#"{"event":"peer_banned"}"#)).is_err());
    }
}
