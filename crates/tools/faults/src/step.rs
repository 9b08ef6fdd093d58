//! The steps from which schedules are built.

use super::stores::Store;
use super::turnover::TurnoverStep;

/// Node indices.
pub(super) type Nodes = Vec<usize>;

/// One fault, repair or expectation.
///
/// A *serving* node is correct, running and not paused.
#[derive(Debug, Clone)]
pub(super) enum Step {
    /// Sends SIGKILL, and checks that the nodes no longer answer.
    Kill(Nodes),
    /// Starts nodes that are down.
    Start(Nodes),
    /// Sends SIGSTOP, and checks that the nodes no longer answer.
    Pause(Nodes),
    /// Sends SIGCONT.
    Continue(Nodes),
    /// Separates two sides, and waits until each of their serving nodes has applied that.
    Partition(Nodes, Nodes),
    /// Ends the partition.
    Heal,
    /// Copies a store of nodes that are paused or down.
    Save(Nodes, Store),
    /// Replaces a store with its copy, which must differ from it.
    Restore(Nodes, Store),
    /// Removes a store, which must exist.
    Delete(Nodes, Store),
    /// Runs `dervanta recover`, which must find an incomplete safety log.
    Recover(usize),
    /// Gives the Byzantine nodes these behaviours, and waits until each has applied them.
    Lie(String),
    /// Pauses members of the selected group until it is one short of its threshold, and expects no
    /// block and no beacon. Then continues one member, expects both, and continues the others.
    StarveGroup,
    /// Sends a transfer that fails for lack of coins, and then funds its sender.
    FailTransaction,
    /// Sends that transfer to every node again, and expects no effect and no second fee.
    Resubmit,
    /// Kills a producer in the middle of its term, deletes these stores, and starts it at once.
    RestartProducer(&'static [Store]),
    /// Submits purchases after a draw's close time and after its settlement. Correct nodes must
    /// refuse them, a Byzantine node must include one, and none may count after the closing block.
    BuyAfterClose,
    /// A step of the replacement of every genesis validator.
    Turnover(TurnoverStep),

    /// This many more blocks become final, and so does a new transaction.
    ExpectProgress(u64),
    /// The chain advances until only archive nodes hold the block that is next now.
    ExpectPruning,
    /// No block becomes final for longer than the stall timeout.
    ExpectPause,
    /// A new transaction has a verified receipt within the limit after the last repair.
    ExpectResume(ResumeLimit),
    /// Every serving node is synced, and votes unless it is an observer.
    ExpectReady,
    /// The nodes are behind the chain, and say that they are not synced.
    ExpectLag(Nodes),
    /// Each node logs this message after its last start.
    ExpectLog(Nodes, &'static str),
    /// Some Byzantine node has acted on each of these behaviours.
    ExpectLies(String),
    /// One of the nodes produces in a lane, and its term is not about to end.
    ExpectTerm(Nodes),
    /// The chain slashes some Byzantine node.
    ExpectSlashing,
    /// Each node has started below a height that it had executed.
    ExpectRollback(Nodes),
    /// No node has signed a vote since its last start.
    ExpectNoVotes(Nodes),
    /// In some view, the two sides prepare different blocks. Both blocks are therefore notarized.
    ExpectSplitNotarization(Nodes, Nodes),
}

/// The time within which the chain must resume.
#[derive(Debug, Clone, Copy)]
pub(super) enum ResumeLimit {
    /// After a heal or the return of nodes.
    Repair,
    /// After a restart of every node.
    MassRestart,
}
