//! Seeded and directed schedules. The simulator checks safety at every step of each.

mod clocks;
mod draw_support;
mod finality;
mod groups;
mod lanes;
mod launch;
mod long_pause;
mod observers;
mod overload;
mod participation;
mod pauses;
mod proposers;
mod purchases;
mod restart;
mod seeds;
mod shards;
mod slow_disks;
mod studies;
mod support;
mod victims;
