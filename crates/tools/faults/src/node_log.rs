//! The events in a node's log, which show what no API does: votes, bans, starts and penalties.

use anyhow::Result;
use dervanta_devnet::log::LogEvent;

/// A height and a view.
pub(super) type Round = (u64, u64);

/// The first batch of a lane term.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct TermStart {
    /// `LANE@START_HEIGHT`.
    pub term: String,
    pub producer: usize,
    pub end_height: u64,
    pub batch_id: String,
}

/// A log line that the checks use.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Event {
    /// The node started, with this height in progress.
    Started(u64),
    /// The node executed a block that was committed in this round.
    Executed(Round),
    /// The node signed a vote: `Prepare(ID)`, `Commit(ID)` or `Skip`.
    Voted(Round, String),
    /// The node verified the first batch of a term.
    TermStarted(TermStart),
    /// The node banned this peer; the string has every field.
    Banned(usize, String),
    /// A final block slashed this validator.
    Slashed(usize),
    /// A Byzantine node acted on this behaviour.
    Lied(String),
    /// A thread panicked; the string is the whole line.
    Panicked(String),
}

impl Event {
    /// Returns the events of `log` that the checks use. Fails if one lacks a field.
    pub fn select_events(log: &[LogEvent]) -> Result<Vec<Self>> {
        log.iter().filter_map(|event| Self::convert_event(event).transpose()).collect()
    }

    fn convert_event(event: &LogEvent) -> Result<Option<Self>> {
        let get_round = || anyhow::Ok((event.get_field("height")?, event.get_field("view")?));
        Ok(Some(match event.name.as_str() {
            "started" => Self::Started(event.get_field("height")?),
            "block_executed" => Self::Executed(get_round()?),
            "vote_signed" => Self::Voted(get_round()?, event.get_field("kind")?),
            "term_started" => Self::TermStarted(TermStart {
                term: event.get_field("term")?,
                producer: event.get_field("producer")?,
                end_height: event.get_field("end_height")?,
                batch_id: event.get_field("batch")?,
            }),
            "peer_banned" | "peer_suspended" => {
                Self::Banned(event.get_field("peer")?, event.to_string())
            }
            "validator_slashed" => Self::Slashed(event.get_field("validator")?),
            "behaviour_acted" => Self::Lied(event.get_field("behaviour")?),
            LogEvent::PANIC => Self::Panicked(event.to_string()),
            _ => return Ok(None),
        }))
    }
}
