//! The named schedules.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_types::Parameters;

use super::node_log::{INCOMPLETE_LOG_MESSAGE, LOST_LOG_MESSAGE, SNAPSHOT_MESSAGE};
use super::plan::{Plan, count_tolerated_nodes, split_nodes};
use super::step::Nodes;
use super::step::ResumeLimit::{MassRestart, Repair};
use super::step::Step::{self, *};
use super::stores::Store::{Data, SafetyLog};
use super::turnover::list_turnover_steps;

/// Snapshot interval and number of retained blocks of [`Setup::ShortRetention`].
const SHORT_RETENTION: u64 = 2;
/// Nodes prune whole segments of 32 blocks, which would take minutes at the default interval.
const SHORT_ROUND_INTERVAL: Duration = Duration::from_secs(2);
const FALSE_SYNC: &str = "false-sync";
/// The behaviours that act only in a term. Slashing ends a validator's terms, so its cause is last.
const PRODUCER_BEHAVIOURS: [&str; 5] = [
    "pad-batches",
    "batches-to-proposer",
    "batches-to-group",
    "invalid-lane-batch",
    "equivocate-batches",
];
const RELAY_BEHAVIOURS: [&str; 3] = ["delay-batches", "withhold-batches", "subscribe-all"];
const OTHER_BEHAVIOURS: [&str; 24] = [
    "censor",
    "equivocate",
    "split-view",
    "backdated-proposal",
    "borderline-proposal",
    "omit-lanes",
    "late-proposal",
    "future-proposal",
    "empty-proposal",
    "unfinished-proposal",
    "invalid-batch",
    "early-proposal",
    "sign-everything",
    "withhold",
    "invalid-shares",
    "invalid-votes",
    "share-flood",
    "drop-relay",
    "selective-reveal",
    "drop-transactions",
    "forge-transactions",
    "false-api",
    FALSE_SYNC,
    "random",
];

fn list_behaviours() -> Vec<&'static str> {
    [&PRODUCER_BEHAVIOURS[..], &RELAY_BEHAVIOURS, &OTHER_BEHAVIOURS].concat()
}

/// How a schedule's devnet differs from the default. Explicit flags take precedence.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Setup {
    Default,
    /// Rounds are short and nodes prune early, so a node that is behind needs a snapshot.
    ShortRetention,
    /// The minority does not start with the others.
    AbsentMinority,
    /// The minority runs the Byzantine executable.
    Liars,
    /// A group is a third of the network.
    SmallGroups,
    /// A group can lose its threshold while 70% of the network runs.
    StarvableGroups,
    /// Epochs, DKGs and the evidence period are short, and spare nodes wait to join.
    Turnover,
}

impl Setup {
    pub fn select_group_size(self, node_count: usize) -> Option<u16> {
        let group_size = match self {
            // A group of fewer than three tolerates no fault.
            Self::SmallGroups => (node_count / 3).max(3),
            Self::StarvableGroups => 2 * count_tolerated_nodes(node_count),
            _ => return None,
        };
        Some(group_size.min(Parameters::default().group_size.into()) as u16)
    }
}

/// Takes the plan and the behaviours of the Byzantine nodes.
type StepBuilder = fn(&Plan, &str) -> Vec<Step>;

/// A schedule that the command line has selected.
pub(super) struct Schedule {
    pub name: String,
    pub setup: Setup,
    behaviours: String,
    build: StepBuilder,
}

impl Schedule {
    /// Returns the default snapshot interval, which is also the default number of retained blocks.
    pub fn select_retention(&self) -> Option<u64> {
        let is_short = self.setup == Setup::ShortRetention || self.behaviours.contains(FALSE_SYNC);
        is_short.then_some(SHORT_RETENTION)
    }

    /// Returns the default number of nodes, if the smallest network cannot show the fault.
    pub fn select_node_count(&self) -> Option<u32> {
        let needs_relays = self.name == "faulty-relays"
            || self.behaviours.split(',').any(|name| RELAY_BEHAVIOURS.contains(&name));
        // Of four nodes, only the liar is neither an archive nor the node that syncs.
        let needs_source = self.behaviours.contains(FALSE_SYNC);
        (needs_relays || needs_source || self.name == "partition-liars").then_some(10)
    }

    pub fn select_round_interval(&self) -> Option<Duration> {
        self.select_retention().and(Some(SHORT_ROUND_INTERVAL))
    }

    /// Returns the steps between the start of the load and its end.
    pub fn build_steps(&self, plan: &Plan) -> Vec<Step> {
        let steps = (self.build)(plan, &self.behaviours);
        [vec![ExpectProgress(1)], steps, vec![ExpectReady, ExpectProgress(1)]].concat()
    }
}

/// Resolves `all`, and `liars:NAME`, in which `+` joins several behaviours.
pub(super) fn select_schedules(names: &[String]) -> Result<Vec<Schedule>> {
    let expand_name = |name: &String| match name.as_str() {
        "all" => SCHEDULES.iter().map(|(name, ..)| name.to_string()).collect(),
        "liars:all" => {
            list_behaviours().iter().map(|behaviour| format!("liars:{behaviour}")).collect()
        }
        _ => vec![name.clone()],
    };
    names.iter().flat_map(expand_name).map(find_schedule).collect()
}

fn find_schedule(name: String) -> Result<Schedule> {
    let (base_name, behaviours) =
        name.strip_prefix("liars:").map_or((name.as_str(), "random"), |list| ("liars", list));
    for behaviour in behaviours.split('+') {
        ensure!(
            list_behaviours().contains(&behaviour),
            "behaviour {behaviour:?} is unknown; expected one of {}",
            list_behaviours().join(", ")
        );
    }
    let &(_, setup, build) =
        (SCHEDULES.iter().find(|(known_name, ..)| *known_name == base_name))
            .with_context(|| format!("schedule {name:?} is unknown. {}", format_schedule_help()))?;
    Ok(Schedule { behaviours: behaviours.replace('+', ","), name, setup, build })
}

pub(super) fn format_schedule_help() -> String {
    let names = SCHEDULES.map(|(name, ..)| name).join(", ");
    format!("Schedules: {names}, liars:BEHAVIOUR[+BEHAVIOUR], liars:all, all")
}

const SCHEDULES: [(&str, Setup, StepBuilder); 25] = [
    ("healthy", Setup::Default, |_, _| vec![ExpectProgress(10)]),
    ("kill-minority", Setup::Default, kill_minority),
    ("kill-quorum", Setup::Default, kill_quorum),
    ("rolling-kill", Setup::Default, kill_in_turn),
    ("pause", Setup::Default, pause_nodes),
    ("old-data", Setup::ShortRetention, roll_back_data),
    ("empty-data", Setup::ShortRetention, delete_data),
    ("old-safety-log", Setup::Default, roll_back_safety_logs),
    ("missing-safety-log", Setup::Default, delete_safety_logs),
    ("lost-logs-recovery", Setup::Default, recover_lost_logs),
    ("restart-all", Setup::Default, restart_all),
    ("late-genesis-validator", Setup::AbsentMinority, start_late),
    ("partition-50", Setup::Default, partition_evenly),
    ("partition-70", Setup::Default, isolate_minority),
    ("liars", Setup::Liars, run_liars),
    ("partition-liars", Setup::Liars, partition_with_liars),
    ("censors", Setup::Liars, |plan, _| run_liars(plan, "censor")),
    ("faulty-producers", Setup::Liars, run_faulty_producers),
    ("faulty-relays", Setup::Liars, run_faulty_relays),
    ("late-purchases", Setup::Liars, buy_after_close),
    ("restart-producers", Setup::Default, restart_producers),
    ("small-groups", Setup::SmallGroups, kill_minority),
    ("group-at-threshold", Setup::StarvableGroups, |_, _| vec![StarveGroup]),
    ("resubmit", Setup::Default, resubmit_transaction),
    ("turnover", Setup::Turnover, |_, _| list_turnover_steps()),
];

fn kill_minority(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_minority();
    vec![Kill(nodes()), ExpectProgress(8), Start(nodes())]
}

fn kill_quorum(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_blocking_set();
    vec![Kill(nodes()), ExpectPause, Start(nodes()), ExpectResume(Repair)]
}

fn kill_in_turn(plan: &Plan, _: &str) -> Vec<Step> {
    let restart_nodes = |nodes: &[usize]| {
        [Kill(nodes.to_vec()), ExpectProgress(1), Start(nodes.to_vec()), ExpectReady]
    };
    plan.list_all().chunks(plan.list_minority().len()).flat_map(restart_nodes).collect()
}

fn pause_nodes(plan: &Plan, _: &str) -> Vec<Step> {
    vec![
        Pause(plan.list_minority()),
        ExpectProgress(4),
        Continue(plan.list_minority()),
        ExpectReady,
        Pause(plan.list_blocking_set()),
        ExpectPause,
        Continue(plan.list_blocking_set()),
        ExpectResume(Repair),
    ]
}

fn roll_back_data(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_minority();
    let fault = vec![
        Pause(nodes()),
        Save(nodes(), Data),
        Continue(nodes()),
        ExpectPruning,
        Kill(nodes()),
        Restore(nodes(), Data),
    ];
    [fault, start_from_snapshot(nodes())].concat()
}

fn delete_data(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_minority();
    let fault = vec![ExpectPruning, Kill(nodes()), Delete(nodes(), Data)];
    [fault, start_from_snapshot(nodes())].concat()
}

/// Hides the archive nodes, whose blocks would make a snapshot unnecessary.
fn start_from_snapshot(nodes: Nodes) -> Vec<Step> {
    vec![
        Partition(nodes.clone(), (0..ARCHIVE_NODE_COUNT).collect()),
        Start(nodes.clone()),
        ExpectRollback(nodes.clone()),
        ExpectLog(nodes, SNAPSHOT_MESSAGE),
        Heal,
    ]
}

/// Half of the nodes get a whole old disk, and the others only an old log.
fn roll_back_safety_logs(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_minority();
    let (old_disk_nodes, _) = split_nodes(nodes());
    vec![
        Pause(nodes()),
        Save(nodes(), SafetyLog),
        Save(old_disk_nodes.clone(), Data),
        Continue(nodes()),
        ExpectProgress(4),
        Kill(nodes()),
        Restore(nodes(), SafetyLog),
        Restore(old_disk_nodes.clone(), Data),
        Start(nodes()),
        ExpectRollback(old_disk_nodes),
    ]
}

/// The partition keeps the first restart fence from becoming final.
fn delete_safety_logs(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_minority();
    vec![
        Kill(nodes()),
        Delete(nodes(), SafetyLog),
        Partition(nodes(), plan.list_majority()),
        Start(nodes()),
        ExpectLog(nodes(), LOST_LOG_MESSAGE),
        Kill(nodes()),
        Start(nodes()),
        ExpectLog(nodes(), INCOMPLETE_LOG_MESSAGE),
        ExpectProgress(5),
        ExpectNoVotes(nodes()),
        Heal,
    ]
}

/// The others are one short of a quorum, so one recovered node is enough.
fn recover_lost_logs(plan: &Plan, _: &str) -> Vec<Step> {
    let nodes = || plan.list_blocking_set();
    let recovered_node = nodes()[0];
    vec![
        Kill(nodes()),
        Delete(nodes(), SafetyLog),
        Start(nodes()),
        ExpectLog(nodes(), LOST_LOG_MESSAGE),
        ExpectPause,
        ExpectNoVotes(nodes()),
        Kill(nodes()),
        Start(nodes()),
        ExpectLog(nodes(), INCOMPLETE_LOG_MESSAGE),
        ExpectPause,
        ExpectNoVotes(nodes()),
        Kill(vec![recovered_node]),
        Recover(recovered_node),
        Start(vec![recovered_node]),
        ExpectResume(MassRestart),
    ]
}

fn restart_all(plan: &Plan, _: &str) -> Vec<Step> {
    let restart = [Kill(plan.list_all()), Start(plan.list_all()), ExpectResume(MassRestart)];
    // The second restart comes while some restart fences may not be final.
    [restart.clone(), restart].concat()
}

fn start_late(plan: &Plan, _: &str) -> Vec<Step> {
    vec![ExpectProgress(6), Start(plan.list_minority())]
}

fn partition_evenly(plan: &Plan, _: &str) -> Vec<Step> {
    let (left, right) = split_nodes(plan.list_all());
    vec![Partition(left, right), ExpectPause, Heal, ExpectResume(Repair)]
}

fn isolate_minority(plan: &Plan, _: &str) -> Vec<Step> {
    vec![
        Partition(plan.list_minority(), plan.list_majority()),
        ExpectProgress(6),
        ExpectLag(plan.list_minority()),
        Heal,
        ExpectResume(Repair),
    ]
}

/// Enables `behaviours` at a time when they can act, and expects `block_count` blocks.
fn start_behaviours(plan: &Plan, behaviours: &str, block_count: u64) -> Vec<Step> {
    let needs_term = behaviours.split(',').any(|name| PRODUCER_BEHAVIOURS.contains(&name));
    let mut steps = Vec::from_iter(needs_term.then(|| ExpectTerm(plan.list_minority())));
    steps.extend([Lie(behaviours.into()), ExpectProgress(block_count)]);
    steps
}

fn run_behaviours_in_turn(plan: &Plan, behaviours: &[&str]) -> Vec<Step> {
    let list_steps = |&name| [start_behaviours(plan, name, 4), vec![ExpectLies(name.into())]];
    behaviours.iter().flat_map(list_steps).flatten().collect()
}

fn run_faulty_producers(plan: &Plan, _: &str) -> Vec<Step> {
    [run_behaviours_in_turn(plan, &PRODUCER_BEHAVIOURS), vec![ExpectSlashing]].concat()
}

fn run_faulty_relays(plan: &Plan, _: &str) -> Vec<Step> {
    run_behaviours_in_turn(plan, &RELAY_BEHAVIOURS)
}

fn buy_after_close(_: &Plan, _: &str) -> Vec<Step> {
    let behaviour = "admit-everything";
    vec![Lie(behaviour.into()), BuyAfterClose, ExpectLies(behaviour.into())]
}

/// The blocks after each restart leave time for evidence to become final.
fn restart_producers(_: &Plan, _: &str) -> Vec<Step> {
    let list_steps = |stores| [RestartProducer(stores), ExpectReady, ExpectProgress(3)];
    [&[Data, SafetyLog][..], &[Data], &[]].into_iter().flat_map(list_steps).collect()
}

/// Only a node that is behind asks for what `false-sync` falsifies.
fn run_liars(plan: &Plan, behaviours: &str) -> Vec<Step> {
    let mut steps = start_behaviours(plan, behaviours, 15);
    if behaviours.contains(FALSE_SYNC) {
        let node = || plan.list_majority()[..1].to_vec();
        steps.extend([ExpectPruning, Kill(node()), Delete(node(), Data)]);
        steps.extend(start_from_snapshot(node()));
    }
    steps.push(ExpectLies(behaviours.into()));
    steps
}

/// The liars are on neither side, so they reach both. The sides must stay at one height: they start
/// at equal heights, and an odd node is down, since a larger side and the liars could be a quorum.
fn partition_with_liars(plan: &Plan, _: &str) -> Vec<Step> {
    let (mut left, right) = split_nodes(plan.list_majority());
    let odd_nodes = left.split_off(right.len());
    vec![
        Lie("sign-everything,equivocate".into()),
        ExpectProgress(1),
        ExpectReady,
        Kill(odd_nodes.clone()),
        Partition(left.clone(), right.clone()),
        ExpectSplitNotarization(left, right),
        Heal,
        Start(odd_nodes),
        ExpectResume(Repair),
    ]
}

fn resubmit_transaction(plan: &Plan, _: &str) -> Vec<Step> {
    vec![
        FailTransaction,
        Resubmit,
        Kill(plan.list_all()),
        Start(plan.list_all()),
        ExpectResume(MassRestart),
        ExpectReady,
        Resubmit,
    ]
}
