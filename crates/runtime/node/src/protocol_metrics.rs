//! The protocol versions and the progress of an upgrade, as metrics.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use dervanta_chain::Chain;

pub(crate) fn read_protocol_metrics(chain: &Chain) -> Registry {
    let status = chain.head.get_protocol_status();
    let mut registry = Registry::with_prefix("dervanta");
    for (name, help, value) in [
        ("protocol_version", "Protocol version of the newest final block", status.version),
        ("protocol_supported_version", "Highest version of this release", status.supported_version),
        ("protocol_signals", "Validators that are ready for the next version", status.signal_count),
        ("protocol_required_signals", "Signals that schedule it", status.required_signal_count),
        ("version_1_groups", "Active groups that version 1 sampled", status.version_1_group_count),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(value)));
    }
    let activation_height = ConstGauge::new(status.activation_height.unwrap_or_default().0 as i64);
    registry.register(
        "protocol_activation_height",
        "First height of the next version, or 0",
        activation_height,
    );
    let label = ("version".into(), status.software_version.into());
    (registry.sub_registry_with_label(label)).register(
        "build_info",
        "Release of the software",
        ConstGauge::new(1_i64),
    );
    registry
}
