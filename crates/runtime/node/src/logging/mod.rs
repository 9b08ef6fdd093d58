//! The log on stderr.

mod bans;
mod queue;

use std::collections::HashMap;
use std::io::IsTerminal;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber, warn};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer, fmt};

pub(crate) use self::bans::log_ban;
pub use self::queue::LogQueue;
pub(crate) use self::queue::count_dropped_lines;

/// Peers and clients can cause some warnings at will, so each kind has a limit.
const MAX_WARNINGS_PER_WINDOW: usize = 256;
const WINDOW_DURATION: Duration = Duration::from_secs(60);

/// The value of `--log-format`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text for each event
    #[default]
    Text,
    /// One JSON object for each event
    Json,
}

/// Installs the logger of the process. `RUST_LOG` sets the levels; the default is `info`.
pub fn start_logging(format: LogFormat) {
    install_logger(format, std::io::stderr);
}

/// Like [`start_logging`], but drops lines while stderr blocks, so that a node keeps voting.
pub fn start_node_logging(format: LogFormat) -> std::io::Result<Arc<LogQueue>> {
    let queue = Arc::new(LogQueue::start_thread(std::io::stderr())?);
    install_logger(format, queue.clone());
    Ok(queue)
}

/// Logs the `error` with which a node has stopped.
pub fn log_node_failure(error: &anyhow::Error) {
    tracing::error!(event = "stopped", error = format!("{error:#}"), "the node has stopped");
}

fn install_logger(format: LogFormat, writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let output = fmt::layer().with_writer(writer);
    let output = match format {
        LogFormat::Text => output.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => output.json().flatten_event(true).with_span_list(false).boxed(),
    };
    let registry = tracing_subscriber::registry().with(filter.from_env_lossy());
    registry.with(WarningLimiter::default()).with(output).init();
}

/// The start of the window and the number of events in it, for each `warn!` in the source.
#[derive(Default)]
struct WarningLimiter(Mutex<HashMap<Identifier, (Instant, usize)>>);

impl WarningLimiter {
    /// Counts an event of `callsite`, and returns the number in its window.
    fn count_event(&self, callsite: Identifier, now: Instant) -> usize {
        let mut windows = self.0.lock();
        let (start_time, event_count) = windows.entry(callsite).or_insert((now, 0));
        if now >= *start_time + WINDOW_DURATION {
            (*start_time, *event_count) = (now, 0);
        }
        *event_count += 1;
        *event_count
    }
}

impl<S: Subscriber> Layer<S> for WarningLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if *metadata.level() != Level::WARN {
            return true;
        }
        let event_count = self.count_event(metadata.callsite(), Instant::now());
        if event_count == MAX_WARNINGS_PER_WINDOW + 1 {
            warn!(source = metadata.target(), "omitting a repeated warning for up to a minute");
        }
        event_count <= MAX_WARNINGS_PER_WINDOW
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Seek, read_to_string};

    use super::*;

    #[test]
    fn limits_each_warning_separately_and_no_other_level() {
        let file = Arc::new(tempfile::tempfile().unwrap());
        let output = fmt::layer().with_writer(file.clone());
        let subscriber =
            tracing_subscriber::registry().with(WarningLimiter::default()).with(output);
        tracing::subscriber::with_default(subscriber, || {
            for _ in 0..1000 {
                warn!("first kind");
                warn!("second kind");
                tracing::info!("third kind");
            }
        });
        (&*file).rewind().unwrap();
        let log = read_to_string(&*file).unwrap();
        let counts = ["first", "second", "third"].map(|kind| log.matches(kind).count());
        assert_eq!(counts, [MAX_WARNINGS_PER_WINDOW, MAX_WARNINGS_PER_WINDOW, 1000]);
    }
}
