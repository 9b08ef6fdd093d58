//! A bounded queue between the threads that log and the output, which may block.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

/// Takes one line in each write, and drops it if the queue is full.
pub struct LogQueue {
    sender: Sender<Vec<u8>>,
    unwritten_count: Arc<AtomicU64>,
    exiting_thread: OnceLock<ThreadId>,
}

impl LogQueue {
    pub(super) fn start_thread(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = channel::<Vec<u8>>();
        let queue =
            Self { sender, unwritten_count: Arc::default(), exiting_thread: OnceLock::new() };
        let unwritten_count = queue.unwritten_count.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for line in receiver {
                finish_line(&unwritten_count, output.write_all(&line).is_ok());
            }
        })?;
        Ok(queue)
    }

    /// Drops the later lines of all other threads, so that the caller writes the last one.
    /// The caller's lines are exempt from `MAX_QUEUED_LINE_COUNT`.
    pub fn mute_other_threads(&self) {
        self.exiting_thread.get_or_init(|| thread::current().id());
    }

    /// Returns whether the output has taken every queued line within `timeout`.
    pub fn wait_until_empty(&self, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        while self.unwritten_count.load(Ordering::SeqCst) > 0 {
            if Instant::now() >= deadline {
                return false;
            }
            thread::sleep(FLUSH_POLL_INTERVAL);
        }
        true
    }
}

fn finish_line(unwritten_count: &AtomicU64, is_written: bool) {
    DROPPED_LINE_COUNT.fetch_add((!is_written).into(), Ordering::Relaxed);
    unwritten_count.fetch_sub(1, Ordering::SeqCst);
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let queued_count = self.unwritten_count.fetch_add(1, Ordering::SeqCst);
        let is_dropped = match self.exiting_thread.get() {
            Some(&id) => id != thread::current().id(),
            None => queued_count >= MAX_QUEUED_LINE_COUNT as u64,
        };
        if is_dropped || self.sender.send(line.to_vec()).is_err() {
            finish_line(&self.unwritten_count, false);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_and_counts_whole_lines_while_the_pipe_is_full_or_their_thread_is_muted() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start_thread(writer).unwrap();
        let (line, line_count) = (format!("{}\n", "x".repeat(999)), 3 * MAX_QUEUED_LINE_COUNT);
        (0..line_count).for_each(|_| (&queue).write_all(line.as_bytes()).unwrap());
        assert!(!queue.wait_until_empty(Duration::ZERO));
        queue.mute_other_threads();
        (&queue).write_all(b"cause of the exit\n").unwrap();
        drop(queue);
        let dropped_count = count_dropped_lines() as usize;
        assert!(dropped_count >= MAX_QUEUED_LINE_COUNT);
        let expected = line.repeat(line_count - dropped_count) + "cause of the exit\n";
        assert!(io::read_to_string(reader).unwrap() == expected);

        // A separate test would share `DROPPED_LINE_COUNT` with this one.
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start_thread(writer).unwrap();
        queue.mute_other_threads();
        (&queue).write_all(b"last\n").unwrap();
        thread::scope(|scope| drop(scope.spawn(|| (&queue).write_all(b"later\n").unwrap())));
        drop(queue);
        assert_eq!(io::read_to_string(reader).unwrap(), "last\n");
    }
}
