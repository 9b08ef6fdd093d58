//! One replica and scripted peers: what faulty validators can cost a correct node.

mod aggregator;
mod batches;
mod beacon;
mod catch_up;
mod collector;
mod early_prepare;
mod notary;
mod participation;
mod postponing;
mod proposer;
mod relay;
mod responses;
mod restart;
mod retries;
mod roles;
mod shares;
mod split_view;
mod stall;
mod stall_traffic;
mod subscriptions;
mod support;
mod surcharges;
mod tickets;
mod undialable;
mod volunteers;
