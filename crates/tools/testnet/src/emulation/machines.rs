//! The commands that run on the emulated machines.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use dervanta_devnet::files::{read_log, read_log_tail};
use dervanta_devnet::process::Process;
use nix::sys::signal::Signal;
use tokio::time::sleep;

use super::EmulateOptions;
use super::model::Topology;
use super::namespace::Namespace;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time for a command to write its record and stop its node.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

struct Machine {
    process: Process,
    log_path: PathBuf,
}

/// The started commands. Dropping it kills them.
#[derive(Default)]
pub(super) struct Machines {
    hosts: Vec<Machine>,
    loads: Vec<Machine>,
}

impl Machines {
    /// Starts each machine's command in its namespace.
    pub fn start_commands(
        &mut self,
        options: &EmulateOptions,
        topology: Topology,
        namespaces: &[Namespace],
        start_time: u64,
    ) -> Result<()> {
        let start_machine = |namespace: &Namespace, command: Vec<String>, log_name: String| {
            let log_path = options.get_record_directory().join(log_name);
            let process = namespace.run_function(|| Process::spawn(&command, &log_path))?;
            anyhow::Ok(Machine { process, log_path })
        };
        let (host_namespaces, load_namespaces) = namespaces.split_at(topology.host_count);
        for (index, namespace) in host_namespaces.iter().enumerate() {
            let command = options.build_host_command(index, topology, start_time)?;
            self.hosts.push(start_machine(namespace, command, format!("host-{index}.log"))?);
        }
        for (index, namespace) in load_namespaces.iter().enumerate() {
            let command = options.build_load_command(index, start_time)?;
            self.loads.push(start_machine(namespace, command, format!("load-{index}.log"))?);
        }
        Ok(())
    }

    /// Copies the first load machine's progress to stderr until every load has ended. Fails if a
    /// host's command fails, which it does only if it cannot carry out the plan at all.
    pub async fn wait_for_loads(&mut self) -> Result<()> {
        let mut log_offset = 0;
        loop {
            let is_finished = self.loads.iter_mut().all(|load| load.process.poll_exit().is_some());
            let progress = read_log(&self.loads[0].log_path, log_offset)?;
            log_offset += progress.len() as u64;
            eprint!("{progress}");
            for Machine { process, log_path } in &mut self.hosts {
                if let Some(status) = process.poll_exit().filter(|status| !status.success()) {
                    let log_tail = read_log_tail(log_path);
                    bail!("a host ended with {status}; {}: {log_tail}", log_path.display());
                }
            }
            if is_finished {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends SIGTERM to each running command, and waits for its exit.
    pub async fn stop_commands(self) {
        let machines = self.hosts.into_iter().chain(self.loads);
        let mut processes: Vec<_> = machines.map(|machine| machine.process).collect();
        processes.retain_mut(|process| {
            process.poll_exit().is_none() && process.send_signal(Signal::SIGTERM).is_ok()
        });
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !processes.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            processes.retain_mut(|process| process.poll_exit().is_none());
        }
    }
}
