//! What each plot shows.

use anyhow::Result;
use dervanta_history::BlockStatistics;
use dervanta_load::{LatencyPercentiles, NodeStatistic, Stage, StageOrigin, StagePercentiles};

use super::TestnetReport;
use super::chart::Scale::{Linear, Logarithmic};
use super::chart::{Axis, Panel, Series, draw_panels};
use super::timeline::{HostTotals, INTERVAL_MS, TimelineInterval};

type DrawPlot = fn(&TestnetReport) -> Result<String>;

/// The name of each SVG file, and the function that returns its content.
pub(super) const PLOTS: [(&str, DrawPlot); 7] = [
    ("latency", draw_latency),
    ("throughput", draw_throughput),
    ("chain", draw_chain),
    ("nodes", draw_nodes),
    ("stages", draw_stages),
    ("resources", draw_resources),
    ("growth", draw_growth),
];

const INTERVAL_SECONDS: f64 = INTERVAL_MS as f64 / 1000.0;

fn draw_latency(report: &TestnetReport) -> Result<String> {
    let trace_percentile = |label, get_ms: fn(&LatencyPercentiles) -> Option<u64>| {
        trace_intervals(report, label, |interval| match interval.offered {
            0 => f64::NAN,
            _ => get_ms(&interval.latency_ms).map_or(f64::INFINITY, convert_to_seconds),
        })
    };
    let create_panel = |title, scale| {
        let series = vec![
            trace_percentile("p50", |latency| latency.p50),
            trace_percentile("p99", |latency| latency.p99),
            trace_percentile("maximum", |latency| latency.max),
        ];
        Panel { title, scale, series }
    };
    let title = "Seconds from send to verified receipt, by send time (a cross is infinite)";
    let panels = [create_panel(title, Linear), create_panel("The same, logarithmic", Logarithmic)];
    draw_panels(&create_time_axis(report), &panels)
}

fn draw_throughput(report: &TestnetReport) -> Result<String> {
    let trace_rate = |label, get_count: fn(&TimelineInterval) -> u64| {
        trace_intervals(report, label, |interval| get_count(interval) as f64 / INTERVAL_SECONDS)
    };
    let rates = vec![
        trace_rate("offered", |interval| interval.offered),
        trace_rate("applied", |interval| interval.applied),
        trace_rate("failed", |interval| interval.failed),
    ];
    let sizes = vec![
        trace_blocks(report, "all batches", |block| block.size_bytes as f64 / 1e6),
        trace_blocks(report, "key setup", |block| block.key_setup_bytes as f64 / 1e6),
    ];
    let panels = [
        Panel {
            title: "Transactions sent and receipts verified each second",
            scale: Linear,
            series: rates,
        },
        Panel { title: "Block size (MB)", scale: Linear, series: sizes },
    ];
    draw_panels(&create_time_axis(report), &panels)
}

fn draw_chain(report: &TestnetReport) -> Result<String> {
    let heights = vec![
        trace_blocks(report, "final", |block| block.height.0 as f64),
        trace_hosts(report, "lowest honest node", |hosts| Some(hosts.min_height? as f64)),
    ];
    let views = vec![
        trace_blocks(report, "of the commit", |block| f64::from(block.view.0)),
        trace_hosts(report, "highest in progress", |hosts| Some(hosts.max_view as f64)),
    ];
    let panels = [
        Panel { title: "Height", scale: Linear, series: heights },
        Panel { title: "View", scale: Linear, series: views },
    ];
    draw_panels(&create_time_axis(report), &panels)
}

fn draw_nodes(report: &TestnetReport) -> Result<String> {
    let nodes = vec![
        trace_hosts(report, "running", |hosts| Some(hosts.running_count as f64)),
        trace_hosts(report, "honest and synced", |hosts| Some(hosts.synced_count as f64)),
        trace_hosts(report, "lying", |hosts| Some(hosts.lying_count as f64)),
        trace_hosts(report, "honest and voting", |hosts| Some(hosts.voting_count as f64)),
        trace_blocks(report, "validator set", |block| block.validator_count.into()),
    ];
    let groups = vec![trace_blocks(report, "active", |block| block.active_group_count.into())];
    let panels = [
        Panel { title: "Nodes", scale: Linear, series: nodes },
        Panel { title: "Groups", scale: Linear, series: groups },
    ];
    draw_panels(&create_time_axis(report), &panels)
}

type GetHostStatistic = fn(&HostTotals) -> Option<NodeStatistic>;

fn create_host_panel(
    report: &TestnetReport,
    title: &'static str,
    get_statistic: GetHostStatistic,
) -> Panel {
    let series = vec![
        trace_hosts(report, "median host", |hosts| Some(get_statistic(hosts)?.median)),
        trace_hosts(report, "busiest host", |hosts| Some(get_statistic(hosts)?.max)),
    ];
    Panel { title, scale: Linear, series }
}

fn draw_growth(report: &TestnetReport) -> Result<String> {
    let create_panel =
        |title, get_statistic: GetHostStatistic| create_host_panel(report, title, get_statistic);
    let panels = [
        create_panel("Memory of the largest pruning node (MiB)", |hosts| hosts.max_resident_mib),
        create_panel("Disk of the largest pruning node (MiB)", |hosts| hosts.max_pruned_disk_mib),
        create_panel("Mean disk of a host's nodes, with archives (MiB)", |hosts| {
            hosts.node_disk_mib
        }),
    ];
    draw_panels(&create_time_axis(report), &panels)
}

fn draw_resources(report: &TestnetReport) -> Result<String> {
    let create_panel =
        |title, get_statistic: GetHostStatistic| create_host_panel(report, title, get_statistic);
    let panels = [
        create_panel("Mean CPU of a host's nodes (cores)", |hosts| hosts.node_cpu_cores),
        create_panel("Mean memory of a host's nodes (MiB)", |hosts| hosts.node_resident_mib),
        create_panel("CPU of the machine (%)", |hosts| hosts.machine_cpu_percent),
        create_panel("Memory of the machine (%)", |hosts| hosts.machine_memory_percent),
    ];
    draw_panels(&create_time_axis(report), &panels)
}

/// Shows the stages that are measured from a block's timestamp, with one line for each phase.
fn draw_stages(report: &TestnetReport) -> Result<String> {
    let is_shown = |stage: &&Stage| stage.origin == StageOrigin::Timestamp;
    let create_panel = |title, get_ms: fn(StagePercentiles) -> u64| {
        let trace_stages =
            |label: &str, stages: &[Stage], get_times: fn(&Stage) -> Option<StagePercentiles>| {
                let values = (stages.iter().filter(is_shown))
                    .map(|stage| get_times(stage).map_or(f64::NAN, |times| get_ms(times) as f64));
                let points = (0..).map(|index| f64::from(index) + 0.5).zip(values).collect();
                Series { label: label.to_owned(), points }
            };
        let roofline =
            trace_stages("roofline", &report.total.stages.0, |stage| Some(stage.roofline_ms));
        let phases = report.phases.iter().map(|phase| {
            trace_stages(&phase.period.name, &phase.period.stages.0, |stage| stage.measured_ms)
        });
        Panel { title, scale: Logarithmic, series: [roofline].into_iter().chain(phases).collect() }
    };
    let bands: Vec<_> = (report.total.stages.0.iter().filter(is_shown).zip(0..))
        .map(|(stage, index)| (stage.name.to_owned(), f64::from(index)..f64::from(index + 1)))
        .collect();
    let panels = [
        create_panel("Milliseconds from the block's timestamp, p50", |times| times.p50),
        create_panel("Milliseconds from the block's timestamp, p99", |times| times.p99),
    ];
    draw_panels(&Axis { description: None, end: bands.len() as f64, bands }, &panels)
}

fn create_time_axis(report: &TestnetReport) -> Axis {
    let bands = report.phases.iter().map(|phase| &phase.period).map(|period| {
        (
            period.name.clone(),
            convert_to_seconds(period.start_ms)..convert_to_seconds(period.end_ms),
        )
    });
    Axis {
        description: Some("Seconds from the start of the first phase"),
        end: report.timeline.len() as f64 * INTERVAL_SECONDS,
        bands: bands.collect(),
    }
}

/// Returns a point at the middle of each interval.
fn trace_intervals(
    report: &TestnetReport,
    label: &str,
    get_value: impl Fn(&TimelineInterval) -> f64,
) -> Series {
    let points = report.timeline.iter().map(|interval| {
        (convert_to_seconds(interval.start_ms + INTERVAL_MS / 2), get_value(interval))
    });
    Series { label: label.to_owned(), points: points.collect() }
}

/// Returns a point at the end of each interval.
fn trace_hosts(
    report: &TestnetReport,
    label: &str,
    get_value: impl Fn(&HostTotals) -> Option<f64>,
) -> Series {
    let points = report.timeline.iter().map(|interval| {
        let value = interval.hosts.as_ref().and_then(&get_value).unwrap_or(f64::NAN);
        (convert_to_seconds(interval.start_ms + INTERVAL_MS), value)
    });
    Series { label: label.to_owned(), points: points.collect() }
}

/// Returns a step function, which holds each block's value until the next block is final.
fn trace_blocks(
    report: &TestnetReport,
    label: &str,
    get_value: fn(&BlockStatistics) -> f64,
) -> Series {
    let mut points: Vec<(f64, f64)> = Vec::new();
    for block in &report.blocks {
        let seconds = convert_to_seconds(block.first_seen_ms) - report.start_time as f64;
        points.extend(points.last().map(|&(_, previous_value)| (seconds, previous_value)));
        points.push((seconds, get_value(block)));
    }
    Series { label: label.to_owned(), points }
}

fn convert_to_seconds(time_ms: u64) -> f64 {
    time_ms as f64 / 1000.0
}
