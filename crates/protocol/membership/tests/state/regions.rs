//! Declared regions, and the positions that follow from them.

use dervanta_types::{Region, ValidatorId, ValidatorOperation};

use crate::fixture::*;

/// The beacon of an epoch's last block assigns the positions, and is public while it is built.
#[test]
fn region_counts_only_for_sets_that_a_later_beacon_arranges() {
    let parameters = create_parameters();
    let epoch_length = parameters.epoch_length;
    for (height, expected_epoch) in [(epoch_length - 2, 2), (epoch_length - 1, 3)] {
        let mut chain = TestChain::new(6, parameters.clone());
        chain.advance_to(height - 1);
        let transaction = chain.create_transaction(2, ValidatorOperation::SetRegion(Region(5)));
        chain.execute_transactions(vec![transaction]);
        chain.advance_to(expected_epoch * epoch_length - 2);
        assert!(chain.membership.iter_set_regions().all(|(_, region)| region == Region(0)));
        chain.advance_to(expected_epoch * epoch_length - 1);
        assert_eq!(chain.membership.iter_set_regions().last(), Some((ValidatorId(2), Region(5))));
    }
}
