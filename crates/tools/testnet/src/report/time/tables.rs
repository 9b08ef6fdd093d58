//! The sections of `report.md` that show where the time went.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use dervanta_load::find_percentile;
use dervanta_node::stage_log::STAGES;

use super::machines::MachineUse;
use super::stages::{SlowCounts, StageTime};
use super::{PhaseTimeReport, ThreadUse, TimeReport};
use crate::report::markup::{
    escape_text, format_cells, format_latency, format_option, format_table,
};

/// A thread is listed if it runs this long in each second of some phase.
const MIN_LISTED_RUNNING_MS: f64 = 0.1;
const LISTED_SLOW_HOST_COUNT: usize = 5;

type GetUse = fn(&MachineUse) -> f64;
const MACHINE_FIGURES: [(&str, GetUse); 7] = [
    ("User (%)", |usage| usage.user_percent),
    ("Kernel (%)", |usage| usage.kernel_percent),
    ("Idle (%)", |usage| usage.idle_percent),
    ("Stolen (%)", |usage| usage.stolen_percent),
    ("TCP segments/s", |usage| usage.segments_per_second),
    ("Retransmissions/s", |usage| usage.retransmissions_per_second),
    ("New connections/s", |usage| usage.connections_per_second),
];

impl TimeReport {
    pub(in crate::report) fn format_sections(&self) -> String {
        let sections = [
            Self::format_limits,
            Self::format_stages,
            Self::format_activities,
            Self::format_threads,
            Self::format_machines,
            Self::format_slow_hosts,
            Self::format_hosts,
        ];
        sections.map(|format_section| format_section(self)).concat()
    }

    /// Returns a table with a column for each phase, without the rows that no phase fills.
    fn format_phase_table<'a, Key>(
        &self,
        (title, note): (&str, &str),
        rows: impl IntoIterator<Item = (&'a str, Key)>,
        format_cell: impl Fn(&Key, &PhaseTimeReport) -> Option<String>,
    ) -> String {
        let rows = rows.into_iter().filter_map(|(name, key)| {
            let cells: Vec<_> = self.phases.iter().map(|phase| format_cell(&key, phase)).collect();
            cells.iter().any(Option::is_some).then(|| {
                [escape_text(name)]
                    .into_iter()
                    .chain(cells.into_iter().map(format_option))
                    .collect()
            })
        });
        let names = self.phases.iter().map(|phase| phase.name.as_str());
        format_table(title, note, &Vec::from_iter(["Phase"].into_iter().chain(names)), rows)
    }

    fn format_limits(&self) -> String {
        let rows = self.phases.iter().map(|phase| {
            let cpu_ms = phase.all_threads.map(|threads| threads.running_ms);
            let fitted_ms = self.cpu_fit.as_ref().map(|fit| fit.predict_cpu_ms(phase));
            format_cells![
                phase.name,
                format_latency(phase.latency_ms.p50),
                format_latency(phase.latency_ms.p99),
                format!("{:.3}", self.p99_limit_ms as f64 / 1000.0),
                format!("{:.2}", phase.heights_per_second),
                format!("{:.0}", phase.transactions_per_second),
                format_option(cpu_ms.map(format_number)),
                format_option(fitted_ms.map(format_number)),
                phase.sampled_height_count,
            ]
        });
        let fit = match &self.cpu_fit {
            Some(fit) => format!(
                "A validator's CPU time is **{:.1} ms for each height and {:.1} us for each \
                 transaction**, fitted over {}.",
                fit.height_ms,
                fit.transaction_us,
                fit.phases.join(", ")
            ),
            None => "The CPU time is not fitted, which takes two fault-free phases of different \
                     rates without a stall or a backlog."
                .to_owned(),
        };
        let note = format!(
            "The limit is 99% of a round, plus two votes over direct links between eight regions \
             with no CPU time. {fit}"
        );
        let headings = [
            "Phase",
            "p50 (s)",
            "p99 (s)",
            "Limit of the p99",
            "Heights/s",
            "Receipts/s",
            "CPU (ms/s)",
            "Fitted CPU",
            "Sampled heights",
        ];
        format_table("Time: latency and its limit", &note, &headings, rows)
    }

    fn format_stages(&self) -> String {
        let format_stage_table = |heading, format_cell: fn(&StageTime) -> Option<String>| {
            self.format_phase_table(heading, STAGES.map(|name| (name, name)), |name, phase| {
                format_cell(phase.stages.iter().find(|stage| stage.name == *name)?)
            })
        };
        let note = "Milliseconds from the block's timestamp until 50% / 90% / 99% / the last of the \
                    honest validators, in the median height, and the number that reached the stage.";
        let finished = format_stage_table(("Time: when the validators finished", note), |stage| {
            let times = stage.finished_ms.map(|time_ms| time_ms.to_string()).join(" / ");
            Some(format!("{times} ({})", stage.validator_count))
        });
        let note =
            "A validator's mean elapsed / CPU / fsync milliseconds since the preceding stage.";
        let intervals = format_stage_table(("Time: between the stages", note), |stage| {
            Some(stage.interval_ms?.map(format_number).join(" / "))
        });
        finished + &intervals
    }

    fn format_activities(&self) -> String {
        type GetTime = fn(&PhaseTimeReport) -> Option<f64>;
        let rows: [(&str, GetTime); 8] = [
            ("A height lasted", |phase| phase.convert_to_height(1000.0)),
            ("All threads running", |phase| phase.convert_to_height(phase.all_threads?.running_ms)),
            ("Of that, in the kernel", |phase| {
                phase.convert_to_height(phase.all_threads?.kernel_ms)
            }),
            ("Of that, sending and receiving (peers)", |phase| {
                phase.convert_to_height(phase.threads.get("peers")?.running_ms)
            }),
            ("On disk, in fsyncs", |phase| {
                let times_ms = phase.stages.iter().filter_map(|stage| Some(stage.interval_ms?[2]));
                times_ms.reduce(|sum_ms, time_ms| sum_ms + time_ms)
            }),
            ("The replica (main) running", |phase| {
                phase.convert_to_height(phase.threads.get("main")?.running_ms)
            }),
            ("The replica waiting for a core", |phase| {
                phase.convert_to_height(phase.threads.get("main")?.queued_ms)
            }),
            ("The replica waiting for messages, other threads or the round's end", |phase| {
                let main = phase.threads.get("main")?;
                phase.convert_to_height(1000.0 - main.running_ms - main.queued_ms)
            }),
        ];
        let note = "Mean milliseconds for each validator and height. Threads overlap, so only the \
                    replica's rows add up to the height.";
        self.format_phase_table(("Time: what the validators did", note), rows, |get_time, phase| {
            get_time(phase).map(format_number)
        })
    }

    fn format_threads(&self) -> String {
        let mut peaks_ms = BTreeMap::<&str, f64>::new();
        for (name, usage) in self.phases.iter().flat_map(|phase| &phase.threads) {
            let peak_ms = peaks_ms.entry(name).or_default();
            *peak_ms = peak_ms.max(usage.running_ms);
        }
        let mut names = Vec::from_iter(peaks_ms);
        names.retain(|&(_, peak_ms)| peak_ms >= MIN_LISTED_RUNNING_MS);
        names.sort_by(|left, right| right.1.total_cmp(&left.1));
        let rows =
            [("(all)", None)].into_iter().chain(names.iter().map(|&(name, _)| (name, Some(name))));
        let find_use = |name: &Option<&str>, phase: &PhaseTimeReport| match name {
            Some(name) => phase.threads.get(*name).copied(),
            None => phase.all_threads,
        };
        let note = "Mean milliseconds running / waiting for a core, of the validators that are \
                    honest, not paused and not archives.";
        let heading = ("Time: threads, for each validator and height", note);
        let by_height = self.format_phase_table(heading, rows.clone(), |name, phase| {
            let usage = find_use(name, phase)?;
            let format_time = |time_ms| phase.convert_to_height(time_ms).map(format_number);
            Some(format!("{} / {}", format_time(usage.running_ms)?, format_time(usage.queued_ms)?))
        });
        let note = "Mean milliseconds running / of that in the kernel / waiting for a core, and the \
                    number of time slices.";
        let heading = ("Time: threads, for each validator and second", note);
        let by_second = self.format_phase_table(heading, rows, |name, phase| {
            let ThreadUse { running_ms, kernel_ms, queued_ms, slice_count } =
                find_use(name, phase)?;
            let times = [running_ms, kernel_ms, queued_ms].map(format_number).join(" / ");
            Some(format!("{times} ({slice_count:.0})"))
        });
        by_height + &by_second
    }

    fn format_machines(&self) -> String {
        let heading = ("Time: hosts in each phase", "Mean (10th to 90th percentile; maximum).");
        self.format_phase_table(heading, MACHINE_FIGURES, |get_use, phase| {
            let mut values: Vec<_> = phase.machines.values().map(get_use).collect();
            values.sort_by(f64::total_cmp);
            let find_value = |percent| find_percentile(&values, values.len(), percent);
            let (low, high, max) = (find_value(10)?, find_value(90)?, find_value(100)?);
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            Some(format!("{mean:.0} ({low:.0} to {high:.0}; {max:.0})"))
        })
    }

    fn format_slow_hosts(&self) -> String {
        let format_phase = |phase: &PhaseTimeReport| {
            let mut slowest: Vec<_> = phase.slow_counts.iter().collect();
            slowest.sort_by_key(|(_, counts)| {
                Reverse((counts.slowest_tenth, counts.slowest_hundredth))
            });
            let slowest: Vec<_> = slowest.into_iter().map(|(&index, _)| index).collect();
            let mut most_stolen: Vec<_> = phase.machines.iter().collect();
            most_stolen
                .sort_by(|left, right| right.1.stolen_percent.total_cmp(&left.1.stolen_percent));
            let most_stolen: Vec<_> = most_stolen.into_iter().map(|(&index, _)| index).collect();
            let without_ifma = self.hosts.iter().filter(|host| !host.has_ifma);
            let select_tenth = |indices: &[usize]| {
                indices.iter().take(self.hosts.len().div_ceil(10)).copied().collect()
            };
            let mut groups: Vec<(String, Vec<usize>)> = vec![
                ("The slowest tenth".into(), select_tenth(&slowest)),
                ("The tenth with most stolen time".into(), select_tenth(&most_stolen)),
                ("Without IFMA".into(), without_ifma.map(|host| host.index).collect()),
            ];
            let listed = slowest.iter().take(LISTED_SLOW_HOST_COUNT);
            groups.extend(listed.map(|&index| (format!("Host {index}"), vec![index])));
            let rows =
                groups.iter().filter_map(|(name, indices)| phase.format_hosts(name, indices));
            rows.collect::<Vec<_>>()
        };
        let headings = [
            &["Phase", "Hosts", "Count", "Of the slowest 10%", "Of the slowest 1%"][..],
            &MACHINE_FIGURES.map(|figure| figure.0),
        ]
        .concat();
        let note = "The hosts' share of the validators that were last to execute each sampled \
                    height, and the hosts' mean use.";
        let rows = self.phases.iter().flat_map(format_phase);
        format_table("Time: why the last were last", note, &headings, rows)
    }

    fn format_hosts(&self) -> String {
        let rows = self.hosts.iter().filter_map(|host| {
            let (usage, has_ifma) = (host.usage?, if host.has_ifma { "yes" } else { "no" });
            let mut cells =
                format_cells![host.index, escape_text(&host.processor), host.core_count, has_ifma];
            cells.extend(MACHINE_FIGURES.map(|(_, get_use)| format!("{:.0}", get_use(&usage))));
            Some(cells)
        });
        let headings =
            [&["Host", "Processor", "Cores", "IFMA"][..], &MACHINE_FIGURES.map(|figure| figure.0)];
        let note = "Over all phases. `report.json` has each phase.";
        format_table("Time: each host", note, &headings.concat(), rows)
    }
}

impl PhaseTimeReport {
    /// Converts a time for each second to one for each height.
    fn convert_to_height(&self, time_ms: f64) -> Option<f64> {
        Some(time_ms / self.heights_per_second).filter(|time_ms| time_ms.is_finite())
    }

    /// Returns the row of the hosts `indices`, if there are any and the phase has a sampled height.
    fn format_hosts(&self, name: &str, indices: &[usize]) -> Option<Vec<String>> {
        if indices.is_empty() || self.slow_counts.is_empty() {
            return None;
        }
        let mut cells = format_cells![self.name, name, indices.len()];
        let get_counts: [fn(&SlowCounts) -> u64; 2] =
            [|counts| counts.slowest_tenth, |counts| counts.slowest_hundredth];
        cells.extend(get_counts.map(|get_count| {
            let selected = indices.iter().filter_map(|index| self.slow_counts.get(index));
            let total_count: u64 = self.slow_counts.values().map(get_count).sum();
            let fraction = selected.map(get_count).sum::<u64>() as f64 / total_count as f64;
            format!("{:.0}%", 100.0 * fraction)
        }));
        let machines: Vec<_> =
            indices.iter().filter_map(|index| self.machines.get(index)).collect();
        cells.extend(MACHINE_FIGURES.map(|(_, get_use)| {
            let mean = machines.iter().copied().map(get_use).sum::<f64>() / machines.len() as f64;
            format_option(mean.is_finite().then(|| format!("{mean:.0}")))
        }));
        Some(cells)
    }
}

/// Keeps one decimal below 100.
fn format_number(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 100.0))
}
