//! `report.md`.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use dervanta_load::{LatencyPercentiles, NodeStatistic, OutcomeCounts, Stage, StagePercentiles};

use super::document::{GeneratorReport, TestnetReport};
use super::hosts::{NodeFigures, StartTimes};
use super::markup::{
    ABSENT, escape_text, format_cells, format_latency, format_list, format_option, format_seconds,
    format_table,
};
use super::phase::{PeriodReport, SubsetReport};
use super::plots::PLOTS;
use crate::{NetworkPhase, PacketCounts, StartCause};

/// The verdict, the gaps, and the latency, cost and stages of each phase.
impl Display for TestnetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { chain_id, node_count, host_count, violations, .. } = self;
        let Self { checked_answer_count, compared_value_count, unexpected_exit_count, .. } = self;
        let (rate, round_interval_ms) = (self.plan.rate, self.parameters.round_interval_ms);
        if !self.generator_warnings.is_empty() {
            let title = "The latencies of these phases are not valid";
            let warnings = format_list(title, self.generator_warnings.clone());
            writeln!(formatter, "{}", warnings.trim_start())?;
        }
        writeln!(
            formatter,
            "{node_count} validators on {host_count} hosts, {rate} transactions a second, rounds of \
             {round_interval_ms} ms. Chain `{chain_id}`.\n\n\
             **{violations} violations** in {checked_answer_count} checked answers and \
             {compared_value_count} values compared between machines. \
             {unexpected_exit_count} unexpected exits."
        )?;
        let violations = self.violation_details.iter().map(ToString::to_string);
        write!(formatter, "{}", format_list("Violations", violations.collect()))?;
        write!(formatter, "{}", format_list("Missing or partial records", self.gaps.clone()))?;
        let tables = [
            format_transactions,
            format_economy,
            format_causes,
            format_subsets,
            format_floods,
            format_costs,
            format_network,
            format_stages,
        ];
        write!(
            formatter,
            "{}",
            tables.map(|format_section| format_section(self)).concat().trim_end()
        )
    }
}

pub(super) fn format_report(report: &TestnetReport) -> String {
    let exits = report.unexpected_exits.iter().map(|exit| {
        let role = if exit.is_lying { "lying" } else { "honest" };
        let seconds = exit.offset_ms / 1000;
        format!("{role} node {} at {seconds} s, {}: {}", exit.node, exit.status, exit.last_log_line)
    });
    let messages = (report.log_messages.iter())
        .map(|entry| format!("{} lines like: {}", entry.count, entry.example));
    let plots = PLOTS.iter().map(|(name, _)| format!("\n![{name}]({name}.svg)\n"));
    [
        format!("# Testnet report\n\n{report}\n"),
        report.time.format_sections(),
        format_blocks(report),
        format_nodes(report),
        format_traffic(report),
        format_starts(report),
        format_membership(report),
        format_behaviours(report),
        format_generators(report),
        format_list("Unexpected exits", exits.collect()),
        format_list("Warnings and errors of honest nodes", messages.collect()),
        format!("\n## Plots\n{}", plots.collect::<String>()),
    ]
    .concat()
}

fn list_periods(report: &TestnetReport) -> impl Iterator<Item = &PeriodReport> {
    report.phases.iter().map(|phase| &phase.period).chain([&report.total])
}

fn format_transactions(report: &TestnetReport) -> String {
    let rows = list_periods(report).map(|period| {
        let OutcomeCounts { offered, applied, failed, refused, expired, unknown } = period.counts;
        let time = format!("{}-{}", period.start_ms / 1000, period.end_ms / 1000);
        let mut cells =
            format_cells![period.name, time, offered, applied, failed, refused, expired, unknown];
        let LatencyPercentiles { p50, p99, max } = period.latency_ms;
        cells.extend([p50, p99, max, period.resume_ms].map(|time_ms| match offered {
            0 => ABSENT.to_owned(),
            _ => format_latency(time_ms),
        }));
        cells.push(format_option(period.trimmed_latency_ms.map(format_percentiles)));
        cells
    });
    let headings = [
        "Phase",
        "Time",
        "Offered",
        "Applied",
        "Failed",
        "Refused",
        "Expired",
        "Unknown",
        "p50",
        "p99",
        "Worst",
        "Resume",
        "Trimmed p50 / p99 / worst",
    ];
    let note = "By send time, in seconds. A transaction without a receipt is infinitely late. \
                Trimmed figures omit the last three rounds, which can wait through the next fault.";
    format_table("Transactions", note, &headings, rows)
}

fn format_economy(report: &TestnetReport) -> String {
    let rows = list_periods(report).map(|PeriodReport { name, sends, economy, .. }| {
        let [space_price, state_price] =
            [economy.space_unit_price, economy.state_byte_price].map(|range| {
                format_option(range.map(|range| format!("{} / {}", range.min, range.max)))
            });
        format_cells![
            name,
            format_option(economy.goodput_per_second.map(f64::round)),
            format!("{} / {}", sends.overloaded_count, sends.overload_response_count),
            space_price,
            state_price,
            economy.player_fees,
            format!("{} / {}", economy.flood_included_count, economy.flood_fees),
            format_option(sends.send_lag_ms.p99),
        ]
    });
    let headings = [
        "Phase",
        "Goodput (tx/s)",
        "429, transactions / responses",
        "Space price, min / max",
        "State price, min / max",
        "Players' fees",
        "Flood, included / fees",
        "Send lag p99 (ms)",
    ];
    let note = "Goodput, prices and fees are of the phase's blocks, and goodput is by their \
                timestamps. A transaction that gets 429 is sent again until it has an outcome.";
    format_table("Capacity and prices", note, &headings, rows)
}

fn format_causes(report: &TestnetReport) -> String {
    let rows = list_periods(report).flat_map(|period| {
        let causes = period.sends.causes.format_counts().into_iter();
        causes.map(|(outcome, counts)| format_cells![period.name, outcome, counts])
    });
    let note =
        "The failure in the receipt, or else the last reason that a node gave for a rejection.";
    format_table("Causes", note, &["Phase", "Outcome", "Transactions"], rows)
}

fn format_subsets(report: &TestnetReport) -> String {
    let rows = list_periods(report).flat_map(|period| {
        let subsets = [
            ("closing purchases", period.closing_purchases),
            ("tracked sender", period.tracked_sender),
        ];
        subsets.into_iter().filter_map(|(name, subset)| {
            let SubsetReport { counts, latency_ms } = subset?;
            let applied = format!("{:.2}%", 100.0 * counts.applied as f64 / counts.offered as f64);
            Some(format_cells![
                period.name,
                name,
                counts.offered,
                applied,
                format_percentiles(latency_ms)
            ])
        })
    });
    let headings = ["Phase", "Subset", "Offered", "Applied", "p50 / p99 / worst"];
    let note =
        "A closing purchase is sent 2 to 3 s before the close of a draw that has not sold out.";
    format_table("Subsets", note, &headings, rows)
}

fn format_floods(report: &TestnetReport) -> String {
    let rows = report.phases.iter().filter_map(|phase| {
        let (flood, period) = (phase.flood?, &phase.period);
        Some(format_cells![
            period.name,
            flood.submitted,
            flood.accepted,
            period.blocks.mean_bytes / 1000
        ])
    });
    let headings = ["Phase", "Submitted", "Accepted", "Mean block (kB)"];
    format_table("Floods", "Transactions of 3 kB, which the tables above omit.", &headings, rows)
}

fn format_costs(report: &TestnetReport) -> String {
    let rows = report.phases.iter().map(|phase| {
        let (usage, archives) = (&phase.nodes.pruning_usage, &phase.nodes.archive_usage);
        format_cells![
            phase.period.name,
            format_option(phase.received_bytes_per_block_byte.map(|ratio| format!("{ratio:.2}"))),
            format_option(
                usage.cpu_cores.map(|cores| format!("{:.3} / {:.3}", cores.mean, cores.max))
            ),
            format_option(usage.resident_mib.map(|size| format!("{} / {}", size.median, size.max))),
            format_option(usage.peak_upload_mbit_per_second.map(|rate| format!("{:.1}", rate.max))),
            [
                (archives.cpu_cores, 3),
                (archives.resident_mib, 0),
                (archives.peak_upload_mbit_per_second, 1)
            ]
            .map(|(statistic, precision)| format_option(
                statistic.map(|value| format!("{:.precision$}", value.max))
            ))
            .join(" / "),
        ]
    });
    let headings = [
        "Phase",
        "Bytes received for each block byte",
        "CPU, mean / max (cores)",
        "Memory, median / max (MiB)",
        "Highest upload (Mbit/s)",
        "Archives' highest CPU / memory / upload",
    ];
    let note =
        "Of the honest nodes. CPU, memory and upload omit the archives, which also run the index.";
    format_table("Cost", note, &headings, rows)
}

fn format_network(report: &TestnetReport) -> String {
    let rows = report.phases.iter().filter_map(|phase| {
        let NetworkPhase { settings, packets } = phase.network?;
        let mut cells = format_cells![
            phase.period.name,
            settings.uplink_mbit_per_second,
            packets.sent_count,
            packets.sent_bytes / 1_000_000,
        ];
        let counts =
            [packets.lost_count, packets.overflow_count, packets.blocked_count, packets.late_count];
        cells.extend(counts.map(|count| format!("{:.2}%", packets.compute_percentage(count))));
        cells.push(packets.max_lateness_ms.to_string());
        Some(cells)
    });
    let headings = [
        "Phase",
        "Uplink (Mbit/s)",
        "Packets",
        "MB",
        "Lost",
        "Queue overflow",
        "Blocked",
        "Late",
        "Worst lateness (ms)",
    ];
    let note = format!(
        "A packet is late if the emulator itself may have added over {:?} to its delay.",
        PacketCounts::LATENESS_LIMIT
    );
    format_table("Emulated network", &note, &headings, rows)
}

fn format_blocks(report: &TestnetReport) -> String {
    let rows = list_periods(report).map(|period| {
        let views = period.view_counts.iter().map(|(view, count)| format!("{count} in {view}"));
        format_cells![
            period.name,
            period.blocks.count,
            views.collect::<Vec<_>>().join(", "),
            format_option(period.first_block_ms.map(format_seconds)),
            format_option(period.longest_gap_ms.map(format_seconds)),
            period.blocks.mean_bytes / 1000,
            format!(
                "{} / {}",
                period.blocks.mean_key_setup_bytes / 1000,
                period.blocks.max_key_setup_bytes / 1000
            ),
            period.unexpected_exit_count,
        ]
    });
    let headings = [
        "Phase",
        "Blocks",
        "By view",
        "First block (s)",
        "Longest gap (s)",
        "Mean size (kB)",
        "Key setup, mean / max (kB)",
        "Unexpected exits",
    ];
    format_table("Blocks", "By the time at which a block was first seen as final.", &headings, rows)
}

fn format_stages(report: &TestnetReport) -> String {
    let rows = report.total.stages.0.iter().enumerate().map(|(index, stage)| {
        let Stage { name, origin, roofline_ms: StagePercentiles { p50, p99 }, .. } = *stage;
        let origin = format!("{origin:?}").to_lowercase();
        let mut cells = format_cells![name, origin, format!("{p50} / {p99}")];
        cells.extend(report.phases.iter().map(|phase| {
            let measurement = phase.period.stages.0[index].format_measurement();
            format_option(measurement.map(|times| times.join(" / ")))
        }));
        cells
    });
    let note = "p50 / p99 in milliseconds. The rooflines assume eight regions.";
    format_table("Stages", note, &append_phases(&["Stage", "From", "Roofline"], report), rows)
}

fn format_nodes(report: &TestnetReport) -> String {
    type GetStatistic = fn(&NodeFigures) -> Option<NodeStatistic>;
    let figures: [(&str, GetStatistic, f64, usize); 9] = [
        ("CPU (cores)", |nodes| nodes.usage.cpu_cores, 1.0, 3),
        ("Memory (MiB)", |nodes| nodes.usage.resident_mib, 1.0, 0),
        ("Peak memory (MiB)", |nodes| nodes.usage.peak_resident_mib, 1.0, 0),
        ("Sent for each block (MB)", |nodes| nodes.usage.sent_bytes_per_block, 1e6, 2),
        ("Received for each block (MB)", |nodes| nodes.usage.received_bytes_per_block, 1e6, 2),
        ("Peak upload (Mbit/s)", |nodes| nodes.usage.peak_upload_mbit_per_second, 1.0, 1),
        ("CPU for each DKG (s)", |nodes| nodes.usage.cpu_seconds_per_dkg, 1.0, 2),
        ("Connections", |nodes| nodes.connection_count, 1.0, 0),
        ("Disk (MiB)", |nodes| nodes.disk_mib, 1.0, 0),
    ];
    let rows = report.phases.iter().map(|phase| {
        let node_count = phase.nodes.usage.resident_mib.map_or(0, |memory| memory.node_count);
        let mut cells = format_cells![phase.period.name, node_count];
        cells.extend(figures.map(|(_, get_statistic, unit, precision)| {
            format_option(get_statistic(&phase.nodes).map(
                |NodeStatistic { median, max, .. }| {
                    format!("{:.precision$} / {:.precision$}", median / unit, max / unit)
                },
            ))
        }));
        cells.extend(format_cells![
            phase.nodes.snapshot_count,
            phase.nodes.overload_refusal_count,
            phase.nodes.ban_count
        ]);
        cells
    });
    let headings = [
        &["Phase", "Nodes"][..],
        &figures.map(|figure| figure.0),
        &["Snapshots written", "Overload refusals", "Bans"],
    ]
    .concat();
    format_table("Nodes", "Median / busiest of the honest nodes.", &headings, rows)
}

fn format_traffic(report: &TestnetReport) -> String {
    let traffic = report.phases.iter().map(|phase| &phase.nodes.traffic_per_block);
    let kinds: BTreeSet<_> = traffic.clone().flat_map(|means| means.keys()).collect();
    let rows = kinds.into_iter().map(|kind| {
        let means = traffic.clone().map(|means| {
            format_option(means.get(kind).map(|mean| {
                format!("{:.1} / {:.1}", mean.received_messages, mean.received_bytes / 1000.0)
            }))
        });
        [escape_text(kind)].into_iter().chain(means).collect()
    });
    let note = "Mean messages / kB that an honest node receives for each block.";
    format_table("Traffic", note, &append_phases(&["Kind"], report), rows)
}

fn format_starts(report: &TestnetReport) -> String {
    let phases =
        report.phases.iter().map(|phase| (phase.period.name.as_str(), &phase.period.starts));
    let periods = [("(before)", &report.initial_starts)].into_iter().chain(phases);
    let rows = periods.flat_map(|(name, starts)| {
        starts.iter().map(move |(cause, times)| {
            let StartTimes { count, voting_count, responding_ms, synced_ms, voting_ms } = *times;
            let cause = match cause {
                StartCause::Launch => "launch",
                StartCause::Restart => "restart",
                StartCause::EmptyDisk => "restart with an empty disk",
                StartCause::Spare => "spare",
            };
            let mut cells = format_cells![name, cause, count, voting_count];
            cells.extend([responding_ms, synced_ms, voting_ms].map(format_percentiles));
            cells
        })
    });
    let headings = ["Phase", "Cause", "Starts", "Reached voting", "Responding", "Synced", "Voting"];
    format_table(
        "Starts",
        "p50 / p99 / worst, in seconds from the start of the process.",
        &headings,
        rows,
    )
}

fn format_membership(report: &TestnetReport) -> String {
    let rows = list_periods(report).map(|period| {
        let figures = period.membership;
        let (joins, exits) = (figures.joins, figures.exits);
        let group_counts = figures.min_active_group_count.zip(figures.active_group_count);
        format_cells![
            period.name,
            format!(
                "{} / {} / {} / {}",
                joins.scheduled, joins.succeeded, joins.effective, joins.voting
            ),
            format!("{} / {} / {}", exits.scheduled, exits.succeeded, exits.effective),
            format!("{} / {}", figures.added_validator_count, figures.removed_validator_count),
            format_option(figures.validator_count),
            format_option(group_counts.map(|(lowest, last)| format!("{lowest} / {last}"))),
            figures.activated_group_count,
            format!("{} / {}", period.blocks.on_chain_signer_count, figures.on_chain_beacon_count),
        ]
    });
    let headings = [
        "Phase",
        "Joins due / final / effective / voting",
        "Exits due / final / effective",
        "Validators added / removed",
        "Validators",
        "Active groups, lowest / last",
        "New groups activated",
        "New groups selected / their beacons",
    ];
    let note =
        "A request counts in the phase in which it was due. A new group is from an on-chain DKG.";
    format_table("Membership", note, &headings, rows)
}

fn format_behaviours(report: &TestnetReport) -> String {
    let rows = report.phases.iter().filter_map(|phase| {
        let counts = phase.nodes.behaviour_counts.iter().filter(|(_, count)| **count > 0);
        let counts: Vec<_> = counts.map(|(name, count)| format!("{count} {name}")).collect();
        (!counts.is_empty())
            .then(|| format_cells![phase.period.name, escape_text(&counts.join(", "))])
    });
    let note =
        "Actions of the lying nodes, from the start of their processes to the end of the phase.";
    format_table("Faulty behaviours", note, &["Phase", "Actions"], rows)
}

fn format_generators(report: &TestnetReport) -> String {
    let rows = report.generators.iter().map(|generator| {
        let GeneratorReport { index, step, core_count, peak_cpu_cores, .. } = *generator;
        let cpu = format_option(peak_cpu_cores.map(|cores| format!("{cores:.2}")));
        let memory = format_option(generator.peak_resident_mib);
        let descriptors = format_option(generator.peak_descriptor_count);
        format_cells![index, format!("{step:?}"), core_count, cpu, memory, descriptors]
    });
    let LatencyPercentiles { p50, p99, max } = report.total.sends.send_lag_ms;
    let [p50, p99, max] = [p50, p99, max].map(format_option);
    let note = format!(
        "The send lag, which the latencies include, has p50 {p50} ms, p99 {p99} ms and maximum {max} ms."
    );
    let headings =
        ["Index", "Step", "Cores", "Peak CPU (cores)", "Peak memory (MiB)", "Peak descriptors"];
    format_table("Load machines", &note, &headings, rows)
}

fn append_phases<'a>(headings: &[&'a str], report: &'a TestnetReport) -> Vec<&'a str> {
    let names = report.phases.iter().map(|phase| phase.period.name.as_str());
    headings.iter().copied().chain(names).collect()
}

fn format_percentiles(times_ms: LatencyPercentiles) -> String {
    [times_ms.p50, times_ms.p99, times_ms.max].map(format_latency).join(" / ")
}
