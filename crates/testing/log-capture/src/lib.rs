//! Captures log events for tests.

use std::sync::Arc;

use serde_json::{Deserializer, Value};

/// Returns the fields of each event of level `info` or above that `run` logs on this thread.
pub fn capture_events(run: impl FnOnce()) -> Vec<Value> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().json().with_writer(Arc::new(file.reopen().unwrap()));
    tracing::subscriber::with_default(subscriber.finish(), run);
    let events = Deserializer::from_reader(file).into_iter::<Value>();
    events.map(|event| event.unwrap()["fields"].take()).collect()
}
