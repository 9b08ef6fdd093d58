//! Names the limit on threads in an error that the operating system reports only as `EAGAIN`.
//!
//! Libraries start threads too, and keep only the text of that error, so it is recognized here.

use std::panic;

const EAGAIN_TEXT: &str = "Resource temporarily unavailable";
const EXPLANATION: &str = "cannot start a thread or a process; raise the limit on threads (ulimit -u, \
    TasksMax or pids.max), or lower a node's --threads";

/// Adds the explanation to an `error` that needs it.
pub fn explain_error(error: anyhow::Error) -> anyhow::Error {
    if format!("{error:#}").contains(EAGAIN_TEXT) { error.context(EXPLANATION) } else { error }
}

/// Prints the explanation after the message of a panic that needs it.
pub fn explain_panics() {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report_panic(info);
        if info.payload_as_str().is_some_and(|message| message.contains(EAGAIN_TEXT)) {
            eprintln!("error: {EXPLANATION}");
        }
    }));
}

#[cfg(test)]
mod tests {
    use nix::errno::Errno;

    use super::*;

    #[test]
    fn explains_only_eagain_even_if_a_library_has_kept_only_its_text() {
        for (errno, is_explained) in [(Errno::EAGAIN, true), (Errno::ENOSPC, false)] {
            let error = anyhow::anyhow!("{:?}", std::io::Error::from(errno));
            assert_eq!(explain_error(error).to_string().contains("limit on threads"), is_explained);
        }
    }
}
