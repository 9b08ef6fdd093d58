//! The steps from which plans are built.

use serde::{Deserialize, Serialize};

use crate::{Selector, Store};

/// One fault, repair or check.
///
/// A *serving* node is correct, running and not paused.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the text of a variant documents its fields")]
pub enum Step {
    /// Sends SIGKILL to all of the nodes at once.
    Kill(Selector),
    /// Starts nodes that are down.
    Start(Selector),
    /// Starts every stopped node. That fraction of the killed ones first loses its disk.
    Restart {
        #[serde(default)]
        empty_disk_fraction: f64,
    },
    /// Sends SIGSTOP.
    Pause(Selector),
    /// Sends SIGCONT.
    Continue(Selector),
    /// Keeps pausing the holders of these roles, the first role first. An empty list ends that.
    PauseRoles(Vec<Role>),
    /// Cuts the nodes off from all others, in place of an earlier partition.
    Partition(Selector),
    /// Separates two sides, in place of an earlier partition. The other nodes reach both.
    Separate([Selector; 2]),
    /// Ends the partition.
    Heal,
    /// Gives that fraction, or else the minority, these comma-separated behaviours.
    Lie { fraction: Option<f64>, behaviours: String },
    /// Ends the lies.
    Honest,
    /// Copies a store of nodes that are paused or down.
    Save { nodes: Selector, store: Store },
    /// Replaces a store with its copy. A safety log must differ from its copy.
    Restore { nodes: Selector, store: Store },
    /// Removes a store, which must exist.
    Delete { nodes: Selector, store: Store },
    /// Runs `dervanta recover`, which must find an incomplete safety log.
    Recover(Selector),

    /// Pauses members of the selected group until it is one short of its threshold, and expects no
    /// block and no beacon. Then continues one member, expects both, and continues the others.
    PauseGroupBelowThreshold,
    /// Sends a transfer that fails for lack of coins, and then funds its sender.
    FailTransaction,
    /// Sends that transfer to every node again, and expects no effect and no second fee.
    Resubmit,
    /// Kills a producer in the middle of its term, deletes these stores, and starts it at once.
    RestartProducer(Vec<Store>),
    /// Submits purchases after a draw's close time and after its settlement. Correct nodes must
    /// refuse them, a Byzantine node must include one, and none may count after the closing block.
    BuyAfterClose,
    /// Makes the minority hide the votes of the correct node with the longest round trips.
    HideFarthestValidator,
    /// The owner of a correct validator withdraws its income.
    WithdrawIncome,
    /// A step of the replacement of every genesis validator.
    Turnover(TurnoverStep),

    /// This many more blocks become final, and so does a new transaction.
    ExpectProgress(u16),
    /// The chain advances until only archive nodes hold the block that is next now.
    ExpectPruning,
    /// Each node serves and proves every block from the first, with a receipt of each.
    ExpectWholeHistory(Selector),
    /// No block becomes final for longer than the stall timeout.
    ExpectPause,
    /// A new transaction has a verified receipt within the limit after the last repair.
    ExpectResume(ResumeLimit),
    /// Every serving node is synced, and votes unless it is an observer.
    ExpectReady,
    /// The nodes are behind the chain, and say that they are not synced.
    ExpectLag(Selector),
    /// Each node logs this event after its last start.
    ExpectLog { nodes: Selector, event: String },
    /// Some Byzantine node has acted on each of the current behaviours.
    ExpectLies,
    /// Some node has been paused for its role.
    ExpectVictims,
    /// The chain slashes some Byzantine node.
    ExpectSlashing,
    /// In a whole epoch, every validator earns the full pay, except that a free rider earns nothing,
    /// has no role and lowers the margin.
    ExpectPay,
    /// Each node has started below a height that it had executed.
    ExpectRollback(Selector),
    /// No node has signed a vote since its last start.
    ExpectNoVotes(Selector),
    /// In some view, the sides of the partition prepare different blocks, so both are notarized.
    ExpectSplitNotarization,
}

impl Step {
    /// Returns whether each machine can execute its part of the step alone. The other steps read
    /// the chain or the logs of all nodes.
    pub fn is_fault(&self) -> bool {
        use Step::*;
        matches!(
            self,
            Kill(_)
                | Start(_)
                | Restart { .. }
                | Pause(_)
                | Continue(_)
                | PauseRoles(_)
                | Partition(_)
                | Separate(_)
                | Heal
                | Lie { .. }
                | Honest
                | Save { .. }
                | Restore { .. }
                | Delete { .. }
                | Recover(_)
        )
    }

    pub(crate) fn list_selectors(&self) -> &[Selector] {
        use Step::*;
        match self {
            Kill(nodes)
            | Start(nodes)
            | Pause(nodes)
            | Continue(nodes)
            | Partition(nodes)
            | Recover(nodes)
            | ExpectLag(nodes)
            | ExpectRollback(nodes)
            | ExpectNoVotes(nodes)
            | Save { nodes, .. }
            | Restore { nodes, .. }
            | Delete { nodes, .. }
            | ExpectLog { nodes, .. } => std::slice::from_ref(nodes),
            Separate(sides) => sides,
            _ => &[],
        }
    }

    pub(crate) fn list_fractions(&self) -> Vec<f64> {
        let list_fractions = |selector: &Selector| match *selector.get_base() {
            Selector::Fraction(fraction) => vec![fraction],
            Selector::Range([start, end]) => vec![start, end, end - start],
            _ => vec![],
        };
        match *self {
            Self::Restart { empty_disk_fraction: fraction }
            | Self::Lie { fraction: Some(fraction), .. } => vec![fraction],
            _ => self.list_selectors().iter().flat_map(list_fractions).collect(),
        }
    }
}

/// A field of [`RolesResponse`](dervanta_types::api::RolesResponse).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the response documents each role")]
pub enum Role {
    Producers,
    Proposers,
    ShareCollectors,
    ShareBackups,
    VoteCollectors,
    VoteBackups,
    VoteCandidates,
    Aggregators,
}

/// The time within which the chain must resume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResumeLimit {
    /// After a heal or the return of nodes.
    Repair,
    /// After a restart of every node.
    MassRestart,
}

/// A step of the replacement of every genesis validator. They run in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TurnoverStep {
    /// Creates an account and keys for each new node, and syncs it from a genesis validator.
    StartNewNodes,
    /// Bonds every new node, and waits until half of them have joined.
    BondNewNodes,
    /// Requests the exit of every genesis validator, and waits until none has a duty left.
    ExitGenesisValidators,
    /// Every new validator has signed a commit certificate.
    ExpectNewVotes,
    /// Kills the genesis validators permanently.
    StopGenesisNodes,
    /// Waits out the evidence period, and withdraws each genesis bond in full.
    WithdrawBonds,
    /// Starts the observers, each with one new validator as its seed.
    StartObservers,
    /// No penalty was charged, and no two blocks are further apart than the limit.
    ExpectNoPenaltyOrPause,
}
