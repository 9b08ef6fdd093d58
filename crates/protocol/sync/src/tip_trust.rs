//! What the operator's checkpoints let a node do with its tip.

/// The default applies while no checkpoint is pending.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TipTrust {
    /// Whether the chain is not known to contain some checkpoint. The node then serves neither
    /// current state nor a checkpoint.
    pub is_unverified: bool,
    /// Whether the node stays out of consensus, because further blocks would verify nothing.
    pub is_suspended: bool,
    /// Whether the node may extend a tip that has expired, because a current checkpoint lies ahead
    /// or a trusted source states that the chain is paused.
    pub may_extend_expired_tip: bool,
}
