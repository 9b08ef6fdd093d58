//! The events in a node's log, which show what no API does: votes, bans, starts and penalties.

pub(super) const LOST_LOG_MESSAGE: &str = "the safety log is lost";
pub(super) const INCOMPLETE_LOG_MESSAGE: &str = "the safety log is incomplete";
pub(super) const SNAPSHOT_MESSAGE: &str = "installed a snapshot";
pub(super) const PARTITION_MESSAGE: &str = "the emulated partition changed";
pub(super) const BEHAVIOURS_MESSAGE: &str = "the behaviours changed";
pub(super) const LIE_MESSAGE: &str = "a faulty behaviour acted";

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
    /// The node banned this peer; the string is the whole line.
    Banned(usize, String),
    /// A final block slashed this validator.
    Slashed(usize),
    /// A thread panicked; the string is the whole line.
    Panicked(String),
}

pub(super) fn parse_events(log: &str) -> Vec<Event> {
    log.lines().filter_map(parse_event).collect()
}

fn parse_event(line: &str) -> Option<Event> {
    let find_field =
        |name: &str| line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
    let parse_field = |name| find_field(name)?.parse::<u64>().ok();
    let parse_round = || Some((parse_field("height")?, parse_field("view")?));
    Some(if line.contains(": started ") {
        Event::Started(parse_field("height")?)
    } else if line.contains(": executed a final block ") {
        Event::Executed(parse_round()?)
    } else if line.contains(": signed a vote ") {
        Event::Voted(parse_round()?, find_field("kind")?.to_owned())
    } else if line.contains(": a lane term started ") {
        Event::TermStarted(TermStart {
            term: find_field("term")?.to_owned(),
            producer: parse_field("producer")? as usize,
            end_height: parse_field("end_height")?,
            batch_id: find_field("batch")?.to_owned(),
        })
    } else if line.contains(": banning a peer ") {
        Event::Banned(parse_field("peer")? as usize, line.to_owned())
    } else if let Some((prefix, _)) = line.split_once(" slashed by ") {
        Event::Slashed(prefix.rsplit_once(": validator ")?.1.parse().ok()?)
    } else if line.contains(" panicked at ") {
        Event::Panicked(line.to_owned())
    } else {
        return None;
    })
}
