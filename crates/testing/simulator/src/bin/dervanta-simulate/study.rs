//! The `study` command, which prints each study as a Markdown table.

use std::time::Duration;

use clap::{Args, ValueEnum, value_parser};
use dervanta_simulator::Violation;
use dervanta_simulator::study::{
    BacklogCause, LatencyStudy, LoadPhase, LoadStudy, Minority, Scenario, SharedHosts, Target,
    measure_backlog, measure_finality, measure_shares,
};
use rayon::prelude::*;

#[derive(Clone, Copy, ValueEnum)]
enum Topic {
    /// Latency and block size while a backlog drains, after a pause or a rush.
    Backlog,
    /// Time to a receipt and traffic of batches, healthy and with 30% faulty.
    Latency,
    /// Latency and goodput on shared hosts, through phases of load and attack.
    Load,
    /// Double notarizations and finality in view 0, with and without forced races.
    Races,
    /// Traffic of threshold shares, healthy and with the first collectors down.
    Shares,
}

#[derive(Args)]
pub struct Study {
    /// What to measure.
    topic: Topic,
    /// Number of validators.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(20..=10_000))]
    validators: u16,
    /// Heights in each scenario. `races` rounds up to a multiple of 10, and `backlog` runs as many
    /// backlogs.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..=100_000))]
    heights: u64,
    /// Padding of each of the 100 transactions a second in `latency`.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u16).range(200..=30_000))]
    padding_bytes: u16,
    /// Round interval of `latency` and `load`.
    #[arg(long, default_value_t = 5000, value_parser = value_parser!(u64).range(100..=10_000))]
    round_interval_ms: u64,
    /// What 30% of the nodes do in one row of `latency`: `crashed`, `absent`, comma-separated
    /// behaviours, `chosen-producers-and-censors`, or `chosen-` and comma-separated classes of victims.
    #[arg(long, value_parser = parse_minority, default_values = ["none", "crashed", "censor", "withhold-batches"])]
    minority: Vec<(String, Minority)>,
    /// The 30% of `latency` all declare region 0.
    #[arg(long)]
    false_regions: bool,
    /// One phase of `load`: `SECONDS:RATE`, or `SECONDS:RATE:` and comma-separated classes of victims.
    #[arg(long, value_parser = parse_phase, default_values = ["20:2000", "15:12000", "30:2000", "20:2000"])]
    phase: Vec<LoadPhase>,
    /// Nodes on each host of `load`.
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u16).range(1..))]
    nodes_per_host: u16,
    /// Thousandths of a core that a host of `load` has for each of its nodes.
    #[arg(long, default_value_t = 125, value_parser = value_parser!(u16).range(1..))]
    millicores: u16,
    /// Seed of the first simulation.
    #[arg(long, default_value_t = 0)]
    seed: u32,
}

fn parse_targets(text: &str) -> Result<Vec<Target>, String> {
    text.split(',').map(|name| Target::from_str(name, false)).collect()
}

fn parse_phase(text: &str) -> Result<LoadPhase, String> {
    let mut fields = text.splitn(3, ':');
    let mut parse_number = |name| {
        let number = fields.next().and_then(|field| field.parse::<u32>().ok());
        number.filter(|&number| number > 0).ok_or(format!("{name} must be a positive integer"))
    };
    let (seconds, rate) = (parse_number("SECONDS")?, parse_number("RATE")?);
    let targets = fields.next().map_or(Ok(Vec::new()), parse_targets)?;
    Ok(LoadPhase { duration: Duration::from_secs(seconds.into()), rate, targets })
}

fn parse_minority(text: &str) -> Result<(String, Minority), String> {
    let minority = match text {
        "crashed" => Minority::Crashed,
        "absent" => Minority::Absent,
        "chosen-producers-and-censors" => Minority::ChosenProducersAndCensors,
        _ if text.starts_with("chosen-") => {
            Minority::Chosen(parse_targets(&text["chosen-".len()..])?)
        }
        _ => Minority::Adversary(text.parse().map_err(|error| format!("{error}"))?),
    };
    Ok((text.to_owned(), minority))
}

impl Study {
    pub fn print_results(&self) -> Result<(), Violation> {
        let (seed, validator_count, height_count) =
            (u64::from(self.seed), usize::from(self.validators), self.heights);
        println!("Simulated, {validator_count} validators. Times are mean / p99 / max in ms.\n");
        match self.topic {
            Topic::Backlog => print_table(
                &["Cause", "Backlog latency", "New latency", "Drain time", "Block bytes"],
                &[
                    BacklogCause::Pause,
                    BacklogCause::LongPause,
                    BacklogCause::PauseAndLiars,
                    BacklogCause::PauseAndSlowHosts,
                    BacklogCause::Rush,
                ],
                |cause| {
                    let report =
                        measure_backlog(seed..seed + height_count, validator_count, cause)?;
                    Ok(format_row(&[
                        &format!("{cause:?}"),
                        &report.backlog_latency,
                        &report.new_latency,
                        &report.drain_time,
                        &report.block_bytes,
                    ]))
                },
            ),
            Topic::Latency => print_table(
                &[
                    "Minority",
                    "Receipt time",
                    "Commit time",
                    "Certification time",
                    "View changes",
                    "Block bytes",
                    "Received bytes",
                    "Messages",
                    "Consensus messages",
                    "BLS time",
                ],
                &Vec::from_iter(&self.minority),
                |(name, minority)| {
                    let study = LatencyStudy {
                        seed,
                        validator_count,
                        height_count,
                        round_interval: Duration::from_millis(self.round_interval_ms),
                        padding_bytes: self.padding_bytes.into(),
                        has_false_regions: self.false_regions,
                        charges_cpu_time: true,
                    };
                    let report = study.measure_latency(minority)?;
                    Ok(format_row(&[
                        name,
                        &report.receipt_time,
                        &report.commit_time,
                        &report.certification_time,
                        &report.late_block_count,
                        &report.block_bytes,
                        &report.received_bytes,
                        &report.message_count,
                        &format!("{:.1}", report.consensus_message_count),
                        &format!("{:.1?}", report.signature_time),
                    ]))
                },
            ),
            Topic::Load => self.print_load_results(),
            Topic::Races => print_table(
                &[
                    "Scenario",
                    "Heights",
                    "Block bytes",
                    "Contested",
                    "Two notarizations",
                    "Final in view 0",
                    "Time with one",
                    "Time with two",
                ],
                &[Scenario::Healthy, Scenario::Crashed, Scenario::Race, Scenario::RaceAndCrashed],
                |scenario| {
                    let seeds = seed..seed + height_count.div_ceil(10);
                    let report = measure_finality(seeds, validator_count, scenario)?;
                    Ok(format_row(&[
                        &format!("{scenario:?}"),
                        &report.height_count,
                        &report.block_bytes,
                        &report.contested_count,
                        &report.double_count,
                        &report.first_view_count,
                        &report.single_time,
                        &report.double_time,
                    ]))
                },
            ),
            Topic::Shares => print_table(
                &[
                    "Collectors down",
                    "Total bytes",
                    "Node bytes",
                    "Link bytes",
                    "Gossip node bytes",
                    "Gossip link bytes",
                    "Bytes outside",
                    "Late shares",
                    "Commit time",
                ],
                &[false, true],
                |are_down| {
                    let report = measure_shares(seed, validator_count, height_count, are_down)?;
                    Ok(format_row(&[
                        &are_down,
                        &report.total_bytes,
                        &report.node_bytes,
                        &report.link_bytes,
                        &report.gossip_node_bytes,
                        &report.gossip_link_bytes,
                        &report.outside_bytes,
                        &report.late_share_count,
                        &report.commit_time,
                    ]))
                },
            ),
        }
    }

    fn print_load_results(&self) -> Result<(), Violation> {
        let study = LoadStudy {
            seed: self.seed.into(),
            validator_count: self.validators.into(),
            round_interval: Duration::from_millis(self.round_interval_ms),
            hosts: SharedHosts {
                node_count: self.nodes_per_host.into(),
                cores_per_node: f64::from(self.millicores) / 1000.0,
            },
        };
        let reports = study.measure_phases(&self.phase)?;
        print_table(
            &[
                "Rate",
                "Final time",
                "Final",
                "Goodput",
                "Entries per receipt",
                "Longest gap",
                "Standby terms",
                "Dials",
                "CPU load",
            ],
            &Vec::from_iter(self.phase.iter().zip(&reports)),
            |(phase, report)| {
                Ok(format_row(&[
                    &phase.rate,
                    &report.final_time,
                    &format!("{:.1}%", 100.0 * report.final_fraction),
                    &format!("{:.0}", report.goodput),
                    &format!("{:.2}", report.entries_per_receipt),
                    &report.max_block_gap.as_millis(),
                    &report.standby_term_count,
                    &report.dial_count,
                    &format!("{:.0}%", 100.0 * report.cpu_load),
                ]))
            },
        )
    }
}

fn print_table<T: Copy + Sync>(
    columns: &[&str],
    cases: &[T],
    measure_row: impl Fn(T) -> Result<String, Violation> + Sync,
) -> Result<(), Violation> {
    let rows: Vec<_> = cases.par_iter().map(|&case| measure_row(case)).collect::<Result<_, _>>()?;
    println!(
        "| {} |\n|{}\n{}",
        columns.join(" | "),
        " --- |".repeat(columns.len()),
        rows.join("\n")
    );
    Ok(())
}

fn format_row(cells: &[&dyn ToString]) -> String {
    let cells: Vec<_> = cells.iter().map(|cell| cell.to_string()).collect();
    format!("| {} |", cells.join(" | "))
}
