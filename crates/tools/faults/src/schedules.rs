//! The named schedules, which are the plans in `schedules/`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use dervanta_plan::{Plan, Step};

/// Returns the name and the text of each schedule.
macro_rules! include_schedules {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../schedules/", $name, ".toml")))),*]
    };
}

const SCHEDULES: &[(&str, &str)] = include_schedules![
    "healthy",
    "kill-minority",
    "kill-quorum",
    "rolling-kill",
    "pause",
    "old-data",
    "empty-data",
    "lost-archives",
    "published-history",
    "old-safety-log",
    "missing-safety-log",
    "lost-logs-recovery",
    "restart-all",
    "late-genesis-validator",
    "partition-50",
    "partition-70",
    "liars",
    "partition-liars",
    "censors",
    "faulty-producers",
    "faulty-relays",
    "free-riders",
    "chosen-victims",
    "late-purchases",
    "restart-producers",
    "small-groups",
    "group-at-threshold",
    "resubmit",
    "marketplace",
    "turnover",
];
/// Replaces `liars` if the behaviours include [`FALSE_SYNC`].
const SYNC_SCHEDULE: &str = include_str!("../schedules/lying-sync-sources.toml");
/// A smaller network has no relays.
const RELAY_NODE_COUNT: u32 = 10;
const FALSE_SYNC: &str = "false-sync";
/// The behaviours that act only in a term.
pub(crate) const PRODUCER_BEHAVIOURS: [&str; 5] = [
    "pad-batches",
    "batches-to-proposer",
    "batches-to-group",
    "invalid-lane-batch",
    "equivocate-batches",
];
const RELAY_BEHAVIOURS: [&str; 3] = ["delay-batches", "withhold-batches", "subscribe-all"];
const OTHER_BEHAVIOURS: [&str; 34] = [
    "censor",
    "equivocate",
    "split-view",
    "split-ranks",
    "split-prepares",
    "late-body",
    "backdated-proposal",
    "borderline-proposal",
    "omit-lanes",
    "late-proposal",
    "future-proposal",
    "empty-proposal",
    "unfinished-proposal",
    "invalid-batch",
    "early-proposal",
    "false-tickets",
    "sign-everything",
    "withhold",
    "invalid-shares",
    "invalid-votes",
    "share-flood",
    "kind-flood",
    "limit-flood",
    "redial-flood",
    "drop-relay",
    "selective-reveal",
    "drop-transactions",
    "forge-transactions",
    "free-ride",
    "hide-votes",
    "stay-live",
    "false-api",
    FALSE_SYNC,
    "random",
];

fn list_behaviours() -> Vec<&'static str> {
    [&PRODUCER_BEHAVIOURS[..], &RELAY_BEHAVIOURS, &OTHER_BEHAVIOURS].concat()
}

/// A plan that the command line has selected.
pub(super) struct Schedule {
    pub name: String,
    pub plan: Plan,
}

impl Schedule {
    pub fn has_liars(&self) -> bool {
        self.plan.iter_steps().any(|step| matches!(step, Step::Lie { .. }))
    }

    pub fn has_turnover(&self) -> bool {
        self.plan.iter_steps().any(|step| matches!(step, Step::Turnover(_)))
    }
}

/// Resolves `all`, paths of plan files, and `liars:NAME`, in which `+` joins several behaviours.
pub(super) fn select_schedules(names: &[String]) -> Result<Vec<Schedule>> {
    let expand_name = |name: &String| match name.as_str() {
        "all" => SCHEDULES.iter().map(|(name, _)| name.to_string()).collect(),
        "liars:all" => {
            // Without a valid vote, these liars lose their roles, so each also runs with one.
            let live_forms = ["withhold+stay-live", "invalid-votes+stay-live"];
            let behaviours = list_behaviours().into_iter().chain(live_forms);
            behaviours.map(|behaviour| format!("liars:{behaviour}")).collect()
        }
        _ => vec![name.clone()],
    };
    let find_schedule = |name: String| Ok(Schedule { plan: find_plan(&name)?, name });
    names.iter().flat_map(expand_name).map(find_schedule).collect()
}

fn find_plan(name: &str) -> Result<Plan> {
    if name.to_ascii_lowercase().ends_with(".toml") {
        return read_plan(Path::new(name));
    }
    let Some(list) = name.strip_prefix("liars:") else { return Plan::parse_text(find_text(name)?) };
    let behaviours: Vec<_> = list.split('+').collect();
    for behaviour in &behaviours {
        ensure!(
            list_behaviours().contains(behaviour),
            "behaviour {behaviour:?} is unknown; expected one of {}",
            list_behaviours().join(", ")
        );
    }
    let text = if behaviours.contains(&FALSE_SYNC) { SYNC_SCHEDULE } else { find_text("liars")? };
    let mut plan = Plan::parse_text(text)?;
    plan.phases[0].steps[0] = Step::Lie { fraction: None, behaviours: behaviours.join(",") };
    if behaviours.iter().any(|name| RELAY_BEHAVIOURS.contains(name)) {
        plan.setup.node_count = Some(RELAY_NODE_COUNT);
    }
    Ok(plan)
}

fn find_text(name: &str) -> Result<&'static str> {
    let schedule = SCHEDULES.iter().find(|(known_name, _)| *known_name == name);
    Ok(schedule
        .with_context(|| format!("schedule {name:?} is unknown. {}", format_schedule_help()))?
        .1)
}

fn read_plan(path: &Path) -> Result<Plan> {
    let plan = Plan::read(path)?;
    ensure!(plan.fleet.is_default(), "only `dervanta testnet` applies a plan's fleet");
    for phase in &plan.phases {
        for (key, is_set) in [
            ("rate", phase.rate.is_some()),
            ("flood", phase.flood.is_some()),
            ("churn_per_hour", phase.churn_per_hour > 0),
            ("loss_percent", phase.loss_percent.is_some()),
            ("uplink_mbit_per_second", phase.uplink_mbit_per_second.is_some()),
        ] {
            ensure!(
                !is_set,
                "phase {:?} sets {key}, which only `dervanta testnet` applies",
                phase.name
            );
        }
    }
    Ok(plan)
}

pub(super) fn format_schedule_help() -> String {
    let names = SCHEDULES.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ");
    format!("Schedules: {names}, liars:BEHAVIOUR[+BEHAVIOUR], liars:all, all, FILE.toml")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_schedule_and_gives_the_liars_their_behaviours() {
        let names = ["all", "liars:all", "liars:pad-batches+false-sync"].map(String::from);
        let schedules = select_schedules(&names).unwrap();
        assert_eq!(schedules.len(), SCHEDULES.len() + list_behaviours().len() + 3);
        for Schedule { name, plan } in &schedules[SCHEDULES.len()..] {
            let lies = plan.iter_steps().filter(|step| matches!(step, Step::Lie { .. }));
            let behaviours = name["liars:".len()..].replace('+', ",");
            assert_eq!(lies.collect::<Vec<_>>(), [&Step::Lie { fraction: None, behaviours }]);
            assert_eq!(plan.setup.short_retention, name.contains(FALSE_SYNC));
        }
    }
}
