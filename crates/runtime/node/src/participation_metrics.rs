//! The margin, and the local validator's votes and income, as metrics.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use dervanta_chain::Chain;

/// A metric is absent until the chain has a sample, or the node a registered validator.
pub(crate) fn read_participation_metrics(chain: &Chain) -> Registry {
    let (totals, own_participation) = chain.head.read_participation();
    let mut gauges = vec![
        ("live_validators", "Validators that have voted recently", totals.live_count.into()),
        ("epoch_samples", "Counted samples of the epoch", totals.sample_count.into()),
        ("fee_pool_coins", "Coins that the end of the epoch distributes", totals.income.pool.0),
        ("full_pay_coins", "Sum of one validator's part of every epoch", totals.income.full_pay.0),
    ];
    gauges.extend(totals.sample.into_iter().flat_map(|sample| {
        [
            ("sample_height", "Height of the newest counted sample", sample.height.0),
            ("participating_validators", "Signers of that sample", sample.signer_count.into()),
            ("participation_margin", "Those signers minus the quorum", sample.margin.into()),
        ]
    }));
    gauges.extend(own_participation.into_iter().flat_map(|own| {
        [
            ("live", "Whether this validator can get a role", own.live.into()),
            ("epoch_signed_samples", "Samples with its vote", own.signed_sample_count.into()),
            ("unpaid_income_coins", "Coins that its owner can withdraw", own.unpaid_income.0),
            ("income_coins", "Coins that it has earned from the pool", own.total_income.0),
        ]
    }));
    let mut registry = Registry::with_prefix("dervanta");
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::<u64>::new(value));
    }
    registry
}
