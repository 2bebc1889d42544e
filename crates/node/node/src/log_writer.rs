//! Writes the log to standard error on a thread of its own, so that a reader which has stopped
//! blocks neither the node nor its exit. A full queue drops lines, and the log then says how many.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

const MAX_QUEUED_LINES: usize = 8192;
/// How long an exiting process waits for its output.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    /// Dropped once all earlier lines are written.
    Flush(mpsc::Sender<()>),
}

/// A handle to the queue of log lines. Each write must be one whole line.
#[derive(Clone)]
pub struct LogWriter {
    queue: mpsc::SyncSender<Entry>,
    dropped_count: Arc<AtomicU64>,
}

impl LogWriter {
    /// Starts the thread that writes to standard error.
    pub fn start() -> io::Result<Self> {
        // A blocked write to `io::Stderr` would also hold its lock.
        Self::start_with_output(File::from(io::stderr().as_fd().try_clone_to_owned()?))
    }

    fn start_with_output(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (queue, entries) = mpsc::sync_channel(MAX_QUEUED_LINES);
        let writer = Self { queue, dropped_count: Arc::default() };
        let dropped_count = writer.dropped_count.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for entry in entries {
                match entry {
                    // A full disk must not stop the log for good.
                    Entry::Line(line) => _ = output.write_all(&line),
                    Entry::Flush(completion) => drop(completion),
                }
                let line_count = dropped_count.swap(0, Ordering::Relaxed);
                if line_count > 0 {
                    tracing::warn!(
                        line_count,
                        "standard error was full, so log lines were dropped"
                    );
                }
            }
        })?;
        Ok(writer)
    }

    /// Waits until the queued lines are written, for at most a second.
    pub fn flush_before_exit(&self) {
        let queue = self.queue.clone();
        run_before_exit(move || {
            let (completion, completed) = mpsc::channel();
            _ = queue.send(Entry::Flush(completion));
            _ = completed.recv();
        });
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.queue.try_send(Entry::Line(line.to_vec())).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs `write_output`, and returns once it has finished or has blocked for a second.
pub fn run_before_exit(write_output: impl FnOnce() + Send + 'static) {
    let (completion, completed) = mpsc::channel::<()>();
    _ = thread::Builder::new().spawn(move || {
        write_output();
        drop(completion);
    });
    _ = completed.recv_timeout(EXIT_TIMEOUT);
}

/// Aborts the process after a panic, also if standard error blocks its report. In a build that
/// unwinds, the node would otherwise keep running without one component.
pub(crate) fn install_panic_hook() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        _ = thread::Builder::new().spawn(|| {
            thread::sleep(5 * EXIT_TIMEOUT);
            std::process::abort();
        });
        report_panic(information);
        std::process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn drops_whole_lines_while_the_output_blocks_and_keeps_the_order_of_the_rest() {
        let (mut reader, output) = io::pipe().unwrap();
        let mut writer = LogWriter::start_with_output(output).unwrap();
        let line_count = 4 * MAX_QUEUED_LINES;
        for index in 0..line_count {
            writer.write_all(format!("{index:099}\n").as_bytes()).unwrap();
        }
        writer.flush_before_exit();
        drop(writer);

        let mut text = String::new();
        reader.read_to_string(&mut text).unwrap();
        let indexes = Vec::from_iter(text.lines().map(|line| line.parse::<usize>().unwrap()));
        assert!(indexes.is_sorted() && text.len() == 100 * indexes.len());
        assert!((MAX_QUEUED_LINES..line_count).contains(&indexes.len()), "{}", indexes.len());
    }
}
