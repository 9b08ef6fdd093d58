//! Child processes, and the operating system resources that they need.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::signal::unix::{SignalKind, signal};

/// Linux refuses a higher limit by default, even if the hard limit is infinite.
const MAX_OPEN_FILE_LIMIT: u64 = 1 << 20;
/// Time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A child that is killed and reaped on drop.
///
/// The owner drops it once it has exited. Until it is reaped its ID cannot be reused, so a signal
/// never reaches another process.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Starts `command`, and appends its output to `log_path`.
    pub fn spawn(command: &[String], log_path: &Path) -> Result<Self> {
        Self::spawn_with_variables(command, log_path, &[])
    }

    /// Like [`Self::spawn`], and adds `variables` to the environment.
    pub fn spawn_with_variables(
        command: &[String],
        log_path: &Path,
        variables: &[(&str, String)],
    ) -> Result<Self> {
        let log_file = (File::options().create(true).append(true).open(log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let (program, arguments) = command.split_first().context("command is empty")?;
        Command::new(program)
            .args(arguments)
            .envs(variables.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .spawn()
            .map(Self)
            .with_context(|| format!("cannot start {program}"))
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    /// Sends `signal` to the process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = self.get_pid();
        kill(Pid::from_raw(pid.cast_signed()), signal)
            .with_context(|| format!("cannot send {signal} to process {pid}"))
    }

    /// Reaps the process if it has exited.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Running processes by node index. Dropping the set kills them.
#[derive(Debug, Default)]
pub struct ProcessSet(BTreeMap<usize, Process>);

impl ProcessSet {
    /// Stores `process`, and kills the previous process of `index`.
    pub fn insert_process(&mut self, index: usize, process: Process) {
        self.0.insert(index, process);
    }

    /// Returns the process of `index`.
    pub fn get_process(&self, index: usize) -> Option<&Process> {
        self.0.get(&index)
    }

    /// Returns whether the set has no process.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the process of `index` if it has exited.
    pub fn reap_process(&mut self, index: usize) -> Option<ExitStatus> {
        let status = self.0.get_mut(&index)?.poll_exit()?;
        self.0.remove(&index);
        Some(status)
    }

    /// Removes each process that has exited, and returns its index and status.
    pub fn reap_processes(&mut self) -> Vec<(usize, ExitStatus)> {
        let indices: Vec<_> = self.0.keys().copied().collect();
        indices.into_iter().filter_map(|index| Some((index, self.reap_process(index)?))).collect()
    }

    /// Sends SIGKILL to the process of `index`, if there is one, and waits for its exit.
    pub fn kill_process(&mut self, index: usize) {
        self.0.remove(&index);
    }

    /// Sends SIGKILL to the processes of `indices` at once, and waits for their exit.
    pub fn kill_selected(&mut self, indices: &[usize]) {
        let processes: Vec<_> = indices.iter().filter_map(|index| self.0.remove(index)).collect();
        processes.iter().for_each(|process| _ = process.send_signal(Signal::SIGKILL));
    }

    /// Freezes the process of `index` with SIGSTOP. Its connections stay open.
    pub fn pause_process(&self, index: usize) -> Result<()> {
        self.require_process(index)?.send_signal(Signal::SIGSTOP)
    }

    /// Continues the process of `index` after [`Self::pause_process`].
    pub fn resume_process(&self, index: usize) -> Result<()> {
        self.require_process(index)?.send_signal(Signal::SIGCONT)
    }

    pub(crate) fn require_process(&self, index: usize) -> Result<&Process> {
        self.get_process(index).with_context(|| format!("node {index} is not running"))
    }

    /// Sends SIGKILL to every process at once, and waits for their exit.
    pub fn kill_processes(&mut self) {
        self.broadcast_signal(Signal::SIGKILL);
        self.0.clear();
    }

    /// Ends every process with SIGTERM, or with SIGKILL after five seconds.
    pub async fn stop_processes(&mut self) {
        // A paused process handles SIGTERM only once it continues. SIGKILL covers a failed send.
        self.broadcast_signal(Signal::SIGTERM);
        self.broadcast_signal(Signal::SIGCONT);
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(STOP_POLL_INTERVAL).await;
            self.reap_processes();
        }
        self.kill_processes();
    }

    fn broadcast_signal(&self, signal: Signal) {
        for process in self.0.values() {
            let _ = process.send_signal(signal);
        }
    }
}

impl Drop for ProcessSet {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

/// Runs `supervisor`, and cancels it with success at SIGINT or SIGTERM.
pub async fn run_until_signal(supervisor: impl Future<Output = Result<()>>) -> Result<()> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        // Ctrl-C also reaches the nodes, and their exit must not be reported as a failure.
        biased;
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
        result = supervisor => result,
    }
}

/// Raises the soft limit on open files, which children inherit, to the hard limit, or warns.
/// Returns the resulting limit, up to `2^20`.
pub fn raise_open_file_limit() -> u64 {
    let (soft_limit, hard_limit) =
        getrlimit(Resource::RLIMIT_NOFILE).expect("every Unix has RLIMIT_NOFILE");
    let raised_limit = hard_limit.min(MAX_OPEN_FILE_LIMIT);
    if soft_limit < raised_limit
        && let Err(error) = setrlimit(Resource::RLIMIT_NOFILE, raised_limit, hard_limit)
    {
        eprintln!("warning: cannot raise the limit on open files: {error}");
        return soft_limit;
    }
    raised_limit
}
