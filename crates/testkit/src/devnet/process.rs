//! One child process, and the operating system resources that it needs.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Linux refuses a higher limit by default, even if the hard limit is infinite.
const MAX_OPEN_FILE_LIMIT: u64 = 1 << 20;
const MAX_LOG_TAIL_BYTES: u64 = 2000;

/// A child that is killed and reaped on drop.
///
/// The owner drops it once it has exited. Until it is reaped its ID cannot be reused, so a signal
/// never reaches another process.
#[derive(Debug)]
pub(super) struct Process(Child);

impl Process {
    /// Starts `command`, and appends its output to `log_path`.
    pub fn spawn(command: &[String], log_path: &Path) -> Result<Self> {
        let log_file = (File::options().create(true).append(true).open(log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let (program, arguments) = command.split_first().context("command is empty")?;
        Command::new(program)
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .spawn()
            .map(Self)
            .with_context(|| format!("cannot start {program}"))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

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

/// Raises the soft limit on open files, which children inherit, to the hard limit.
pub(super) fn raise_open_file_limit() -> nix::Result<()> {
    let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let raised_limit = hard_limit.min(MAX_OPEN_FILE_LIMIT).max(soft_limit);
    setrlimit(Resource::RLIMIT_NOFILE, raised_limit, hard_limit)
}

/// Returns the end of the log at `path`, or an empty string if it cannot be read.
pub(super) fn read_log_tail(path: &Path) -> String {
    let mut bytes = Vec::new();
    let _ = File::open(path).and_then(|mut file| {
        let offset = file.metadata()?.len().saturating_sub(MAX_LOG_TAIL_BYTES);
        file.seek(SeekFrom::Start(offset))?;
        file.take(MAX_LOG_TAIL_BYTES).read_to_end(&mut bytes)
    });
    String::from_utf8_lossy(&bytes).trim().to_owned()
}
