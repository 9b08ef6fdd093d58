//! A bounded queue between the threads that log and the output, which may block.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

/// Takes one line in each write, and drops it if the queue is full or closed.
pub struct LogQueue {
    sender: SyncSender<Vec<u8>>,
    unwritten_count: Arc<AtomicU64>,
    is_closed: AtomicBool,
}

impl LogQueue {
    pub(super) fn start_thread(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_LINE_COUNT);
        let queue = Self { sender, unwritten_count: Arc::default(), is_closed: false.into() };
        let unwritten_count = queue.unwritten_count.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for line in receiver {
                finish_line(&unwritten_count, output.write_all(&line).is_ok());
            }
        })?;
        Ok(queue)
    }

    /// Drops all later lines, so that the caller can write the last one of the process. Returns
    /// whether the output has taken every queued line within `timeout`.
    pub fn close_queue(&self, timeout: Duration) -> bool {
        self.is_closed.store(true, Ordering::SeqCst);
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
        self.unwritten_count.fetch_add(1, Ordering::SeqCst);
        if self.is_closed.load(Ordering::SeqCst) || self.sender.try_send(line.to_vec()).is_err() {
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
    fn drops_and_counts_whole_lines_while_the_pipe_is_full_or_the_queue_is_closed() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start_thread(writer).unwrap();
        let (line, line_count) = (format!("{}\n", "x".repeat(999)), 3 * MAX_QUEUED_LINE_COUNT);
        (0..line_count).for_each(|_| (&queue).write_all(line.as_bytes()).unwrap());
        assert!(!queue.close_queue(Duration::ZERO));
        drop(queue);
        let dropped_count = count_dropped_lines() as usize;
        assert!(dropped_count >= MAX_QUEUED_LINE_COUNT);
        assert!(io::read_to_string(reader).unwrap() == line.repeat(line_count - dropped_count));

        // A separate test would share `DROPPED_LINE_COUNT` with this one.
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start_thread(writer).unwrap();
        (&queue).write_all(b"before\n").unwrap();
        assert!(queue.close_queue(Duration::from_secs(60)));
        (&queue).write_all(b"after\n").unwrap();
        drop(queue);
        assert_eq!(io::read_to_string(reader).unwrap(), "before\n");
    }
}
