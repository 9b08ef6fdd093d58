//! The protocol versions, and the rules that differ between them.

/// The version of the first block of a new chain.
pub const PROTOCOL_VERSION: u32 = ProtocolVersion::LATEST.get_number();

/// A set of rules that this release can execute.
///
/// Headers and signals state a version's number, since they can name a later version. Code selects
/// a rule by a predicate of this type.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ProtocolVersion {
    /// The frozen rules of the crate `dervanta-version1`.
    V1 = 1,
    /// Adds lanes, prices, atomic groups, collections and the history tree.
    V2,
    /// Corrects the rules of version 2, in the same formats.
    V3,
    /// Adds record versions, channels, confirmed time and weights.
    V4,
    /// Corrects the rules of version 4, with the same peer messages.
    V5,
    /// Adds verification shards, with new peer messages.
    V6,
}

impl ProtocolVersion {
    /// The version with which a new chain starts.
    pub const LATEST: Self = Self::V6;

    /// The first version whose nodes exchange the peer messages of this release.
    const FIRST_OF_WIRE_VERSION: Self = Self::V6;

    /// Returns the rules of a block whose header states `number`.
    ///
    /// A version above [`Self::LATEST`] inherits its rules. A node executes such a block only if
    /// it has that version's migration.
    pub const fn from_number(number: u32) -> Self {
        match number {
            ..=1 => Self::V1,
            2 => Self::V2,
            3 => Self::V3,
            4 => Self::V4,
            5 => Self::V5,
            6.. => Self::V6,
        }
    }

    /// Returns the number that a header states.
    pub const fn get_number(self) -> u32 {
        self as u32
    }

    /// Returns the lowest version of a fresh block whose parent has this version.
    ///
    /// A chain whose nodes can run beside this release keeps its version until a quorum signals.
    /// Any other chain needs no signal, since all its nodes upgrade together. The versions below the
    /// result then apply only to blocks that are final or prepared already.
    pub fn get_min_proposed(self) -> Self {
        if self >= Self::FIRST_OF_WIRE_VERSION { self } else { Self::LATEST }
    }

    /// Returns whether a release has proposed `version` after a parent of this version, without a
    /// signal and although the two differ.
    pub fn skips_signal_for(self, version: u32) -> bool {
        // Each release of a wire version proposes its latest version after any earlier wire version.
        [(Self::V4, Self::V5), (Self::FIRST_OF_WIRE_VERSION, Self::LATEST)].into_iter().any(
            |(first, last)| {
                self < first && (first.get_number()..=last.get_number()).contains(&version)
            },
        )
    }

    /// Returns whether each validator verifies only its shard's part of the accounts' signatures.
    pub fn has_verification_shards(self) -> bool {
        self >= Self::V6
    }

    /// Returns whether an activation by signal leaves sampling and the lanes' terms undisturbed,
    /// unless its migration replaces the parameters.
    pub fn keeps_version_height(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether a block with a parent of `parent_version` starts by giving a version to the
    /// items whose changes of owner no version has recorded.
    pub fn assigns_item_versions(self, parent_version: Self) -> bool {
        self >= Self::V5 && !parent_version.has_record_versions()
    }

    /// Returns whether the state summary has a [`SummaryExtension`](crate::SummaryExtension).
    pub fn has_summary_extension(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether samples of the commit votes decide the roles and most of the fees' recipients.
    pub fn rewards_participation(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether only a running validator joins, and an exit waits unless the running
    /// validators remain a quorum.
    pub fn keeps_running_quorum(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether the first queued exit gets its groups before ejections and other groups.
    pub fn prepares_groups_for_exits(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether undialable validators get no role even if less than a quorum is dialable.
    pub fn excludes_undialable_validators(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether bond locks start at the highest timestamp, so that keys age from the
    /// timestamp, and a jump of any length can be held.
    pub fn locks_bonds_by_timestamp(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether a timestamp can fall by less than the threshold of a jump.
    pub fn permits_short_falls(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether heartbeats can attest the time, and so end the hold of a pause.
    pub fn has_time_attestations(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether a block can name the batches of lanes.
    pub fn has_lanes(self) -> bool {
        self >= Self::V2
    }

    /// Returns whether the state holds jumps of the timestamp, and timestamps can fall.
    pub fn has_confirmed_time(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a batch reference states the surcharge of its atomic groups.
    pub fn has_weights(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a prepare vote of view 0 for the next block may precede the notarization.
    pub fn permits_early_prepare(self) -> bool {
        self >= Self::V2
    }

    /// Returns whether a restarted producer gets a new term.
    pub fn renews_terms(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a block can name the terms of standby lanes.
    pub fn has_standby_lanes(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether producers are sampled by sector, and silent terms end by confirmed time.
    pub fn has_sector_producers(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether the replay set limits the length of a merged run.
    pub fn limits_replay_runs(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether unsold tickets have their own limit, and do not raise the state price.
    pub fn limits_reservations(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a purchase pays for its entry in the ticket list. Earlier, a draw's deposit
    /// reserves the whole list.
    pub fn charges_for_tickets(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether creators take turns in the second half of a closing budget.
    pub fn closes_draws_in_turns(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether execution can record the effects of each transaction.
    pub fn has_traces(self) -> bool {
        self >= Self::V2
    }

    /// Returns whether the royalty guard counts purchases and prizes as payments to a seller.
    pub fn guards_indirect_payments(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether the state holds replaced keys and the order of recoveries.
    pub fn has_key_history(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a key history retains every replaced key until its signatures have expired.
    pub fn retains_replaced_keys(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether preconditions order listings and recoveries, instead of sequence numbers.
    pub fn has_record_versions(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a cancellation wins a tie, and a sequence number from the future fails.
    pub fn has_strict_sequences(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a receipt states an expiry only once the confirmed time has reached it.
    pub fn has_final_expiries(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether a new grant at the limit replaces one whose expiry the timestamp has reached.
    pub fn replaces_expired_grants(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether grants get the IDs from [`FIRST_REUSABLE_GRANT`](crate::FIRST_REUSABLE_GRANT).
    pub fn reuses_grant_ids(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether a [`MinStock`](crate::MinStock) can cover all prizes with one weight.
    pub fn protects_tied_prizes(self) -> bool {
        self >= Self::V5
    }

    /// Returns whether each further item prize counts like a further operation of a group.
    pub fn surcharges_item_prizes(self) -> bool {
        self >= Self::V5
    }
}
