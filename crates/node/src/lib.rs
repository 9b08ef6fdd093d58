//! Wiring of the state machines to sockets, disks and clocks.
