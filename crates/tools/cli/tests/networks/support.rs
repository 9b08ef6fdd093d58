//! Runs the `dervanta` executable in a temporary directory.

use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The working directory of every command of one test. Commands are split at whitespace.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    /// Runs a command that must succeed, and returns its JSON result.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Value {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
        serde_json::from_slice(&stdout).unwrap()
    }

    /// Runs a command that must fail with `expected_text` on stderr.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_text: &str) {
        let Output { status, stderr, .. } = self.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&stderr);
        assert!(!status.success() && message.contains(expected_text), "{arguments}: {message}");
    }

    /// Repeats a command until its JSON result satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_result(&self, arguments: &str, predicate: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let output = self.build_command(arguments).output().unwrap();
            if serde_json::from_slice(&output.stdout).is_ok_and(|result| predicate(&result)) {
                return;
            }
            assert!(Instant::now() < deadline, "{arguments}: {output:?}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn spawn_command(&self, arguments: &str) -> BackgroundCommand {
        BackgroundCommand(self.build_command(arguments).spawn().unwrap())
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_dervanta"));
        command.current_dir(self.0.path()).env_clear().env("RUST_LOG", "warn");
        command.arg("--json").args(arguments.split_whitespace());
        command
    }
}

/// Polls `predicate` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !predicate() {
        assert!(Instant::now() < deadline, "timeout before {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// A process that gets SIGTERM on drop.
pub struct BackgroundCommand(Child);

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGTERM).unwrap();
        self.0.wait().unwrap();
    }
}

/// Serves `router` on a free loopback port, and returns its URL.
pub async fn start_server(router: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}
