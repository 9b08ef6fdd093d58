//! Exit codes, and error reports on stderr.

use std::io::{self, Write};
use std::process::ExitCode;

use dervanta_client::{AmountError, ClientError, EndpointError, VerificationError};
use dervanta_history_verifier::HistoryError;
use dervanta_types::api::ApiError;
use dervanta_types::{AddressError, TrustError};
use serde_json::json;

use crate::output::{ClosedStdout, escape_text, format_json};

pub const HELP_TEXT: &str = "\
Exit codes:
  0  success               3  failure receipt       6  refused       9  violations
  1  other error           4  timeout               7  expired      10  not anchored
  2  invalid arguments     5  failed verification   8  proven not to exist
 11  a current checkpoint is required
 12  the transaction is applied, but its result could not be printed
141  stdout is a closed pipe";

/// The status that a shell reports for a process that SIGPIPE terminated.
const CLOSED_STDOUT_EXIT_CODE: u8 = 141;

/// An unsuccessful result, which the command has already tried to print on stdout.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the transaction is final and failed: {0}")]
    Receipt(dervanta_types::Failure),
    #[error(
        "the outcome is unknown, and the transaction may still execute. Do not repeat the command; \
         run: dervanta resend {0}"
    )]
    Timeout(String),
    #[error("no node proves the outcome, so do not treat the transaction as absent")]
    Unproven,
    #[error("the transaction was refused: {0}")]
    Refused(ApiError),
    #[error("the transaction expired without effect; it is safe to repeat the command")]
    Expired,
    #[error(
        "the previous chain never included a transaction with this ID and exactly this expiry; \
         `resend` proves that from the transaction itself"
    )]
    Absent,
    #[error("the transaction is applied; do not repeat the command")]
    LostResult,
    #[error("the history has {0} violations")]
    Violations(u64),
    #[error("{0} of the fault schedules failed")]
    Schedules(usize),
}

/// Stands for an error that is already in a structured log, which a second report would corrupt.
#[derive(Debug, thiserror::Error)]
#[error("the log names the cause")]
pub struct LoggedError;

/// Prints `error` and returns its exit code.
pub fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    if error.is::<LoggedError>() {
        return ExitCode::FAILURE;
    }
    if error.is::<ClosedStdout>() {
        return ExitCode::from(CLOSED_STDOUT_EXIT_CODE);
    }
    let (exit_code, code) = classify_error(error);
    let message = format!("{error:#}");
    let line = if is_json {
        let mut object = json!({ "code": code, "message": message });
        if let Some(HistoryError::BadHeight { height, .. }) = error.downcast_ref() {
            object["height"] = json!(height);
        }
        format_json(&object)
    } else {
        format!("error: {}", escape_text(&message))
    };
    // On a full disk, the exit code is the only report of a transaction's outcome.
    _ = writeln!(io::stderr(), "{line}");
    ExitCode::from(exit_code)
}

fn classify_error(error: &anyhow::Error) -> (u8, &'static str) {
    use ClientError::{InvalidListEntry, InvalidOperation, WouldBeRefused, WouldFail};

    match error.downcast_ref() {
        Some(HistoryError::BadHeight { .. }) => return (5, "verification_failed"),
        Some(HistoryError::CheckpointRequired { .. }) => return (11, "checkpoint_required"),
        _ => {}
    }
    let client_error = error.downcast_ref::<ClientError>();
    let verification_error = (error.downcast_ref::<VerificationError>())
        .or(client_error.and_then(ClientError::get_verification_error));
    match (error.downcast_ref::<Failure>(), client_error) {
        _ if error.is::<EndpointError>()
            || error.is::<AddressError>()
            || error.is::<AmountError>() =>
        {
            (2, "invalid_arguments")
        }
        (Some(Failure::Receipt(_)), _) | (_, Some(ClientError::ChannelStopped { .. })) => {
            (3, "failed")
        }
        (Some(Failure::Unproven), _) => (4, "unproven"),
        (Some(Failure::Timeout(_)), _)
        | (_, Some(ClientError::ChannelTimeout { .. } | ClientError::PlayTimeout { .. }))
        | (_, Some(ClientError::Timeout(_) | ClientError::BeaconTimeout { .. })) => (4, "timeout"),
        _ if verification_error.is_some() => match verification_error {
            Some(VerificationError::NotAnchored) => (10, "not_anchored"),
            Some(VerificationError::Trust(TrustError::Expired(_))) => (11, "checkpoint_required"),
            _ => (5, "verification_failed"),
        },
        (
            _,
            Some(
                ClientError::CheckpointUrl(_)
                | ClientError::CheckpointPrecedesDraw(_)
                | ClientError::CheckpointPrecedesBlock(_),
            ),
        ) => (11, "checkpoint_required"),
        (Some(Failure::Refused(_)), _)
        | (
            _,
            Some(InvalidOperation(_) | InvalidListEntry { .. } | WouldFail(_) | WouldBeRefused(_)),
        ) => (6, "refused"),
        (Some(Failure::Expired), _) => (7, "expired"),
        (Some(Failure::LostResult), _) => (12, "applied"),
        (Some(Failure::Absent), _) | (_, Some(ClientError::NotFound { .. })) => (8, "not_found"),
        (Some(Failure::Violations(_) | Failure::Schedules(_)), _) => (9, "violations"),
        _ => (1, "error"),
    }
}
