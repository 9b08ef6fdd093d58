//! Runs data paths on a virtual network, with a model in place of consensus.

mod dissemination;
mod mempool;
mod network;
mod node;
