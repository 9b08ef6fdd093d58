//! Runs data paths on a virtual network, with a model in place of consensus.

mod admission_fairness;
mod budgets;
mod capacity;
mod clients;
mod corrupted_copies;
mod dissemination;
mod faulty_capacity;
mod faulty_producers;
mod fraud_proofs;
mod incidents;
mod key_changes;
mod large_sets;
mod mempool;
mod network;
mod node;
mod overload;
mod recovery;
mod repair_traffic;
mod routing;
mod slow_observers;
mod standby;
mod verification;
mod weights;
