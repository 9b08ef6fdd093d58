//! Commands whose stdout or stderr is a pipe without a reader, or a file that cannot be written.

use std::io::{PipeWriter, Write, pipe};

use crate::Fixture;

fn create_closed_pipe() -> PipeWriter {
    let (reader, mut writer) = pipe().unwrap();
    drop(reader);
    // A child process of another test holds a copy of `reader` between its fork and its exec.
    while writer.write_all(&[0]).is_ok() {}
    writer
}

#[test]
fn exits_silently_if_stdout_is_closed() {
    let fixture = Fixture::new();
    for arguments in ["account show 1", "account show 1 --json", "completions bash"] {
        let mut command = fixture.create_command(arguments);
        let output = command.stdout(create_closed_pipe()).output().unwrap();
        assert!(output.status.code() == Some(141) && output.stderr.is_empty(), "{output:?}");
        assert_eq!(command.stderr(create_closed_pipe()).status().unwrap().code(), Some(141));
    }
}

#[test]
fn preserves_exit_code_if_stderr_is_closed() {
    let fixture = Fixture::new();
    for (arguments, exit_code) in [("transfer 2 1", 0), ("item show 9", 8), ("item show", 2)] {
        let output = fixture.create_command(arguments).stderr(create_closed_pipe()).output();
        assert_eq!(output.unwrap().status.code(), Some(exit_code), "{arguments}");
    }
}

#[test]
fn reports_an_applied_payment_on_stderr_if_stdout_is_full() {
    let fixture = Fixture::new();
    let id = fixture.run_json("transfer 2 1 --valid-for 1h --output payment.json", 0)["id"].clone();
    let open_full_device = || std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = fixture.create_command("transaction send payment.json --json");
    let output = command.stdout(open_full_device()).output().unwrap();
    assert_eq!(output.status.code(), Some(12), "{output:?}");
    let error: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(error["code"], "applied");
    assert!(error["message"].as_str().unwrap().contains(id.as_str().unwrap()), "{error}");
    assert_eq!(command.stderr(open_full_device()).status().unwrap().code(), Some(12));
}
