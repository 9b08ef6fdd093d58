//! Threads that move packets between the machines' devices.
//!
//! Each worker reads the devices of some machines, and writes their packets to any device when they
//! are due. Workers share no mutable state but the downlinks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::setpriority_process;
use tun_rs::SyncDevice;

use super::model::{DropCause, LinkQueue, NetworkState, Placement, Uplink};
use super::namespace::{MTU_BYTES, parse_header};
use crate::PacketCounts;

/// Time between two passes of a worker. A wake-up for each packet would cost more than the nodes do.
const PASS_INTERVAL: Duration = Duration::from_micros(300);
const CORES_PER_WORKER: usize = 4;
/// With this nice value a worker preempts the nodes, whose bursts of work would delay packets.
const WORKER_NICE_VALUE: i32 = -10;

/// The network from `start_time` until the start of the next period.
pub(super) struct Period {
    pub start_time: Instant,
    pub state: NetworkState,
}

struct Shared {
    placement: Placement,
    devices: Vec<SyncDevice>,
    periods: Vec<Period>,
    /// The queue and the Mbit/s of each host's downlink. It is empty if they have no limit.
    downlinks: Vec<(Mutex<LinkQueue>, f64)>,
    is_stopped: AtomicBool,
}

/// The running workers. Dropping it stops them.
pub(super) struct Router {
    shared: Arc<Shared>,
    workers: Vec<JoinHandle<Vec<PacketCounts>>>,
}

impl Router {
    /// Takes each machine's device, and `periods` in order, of which the first has started.
    pub fn start_workers(
        placement: Placement,
        devices: Vec<SyncDevice>,
        periods: Vec<Period>,
        downlink_mbit_per_second: Option<f64>,
    ) -> Result<Self> {
        let core_count = thread::available_parallelism()?.get();
        let worker_count = core_count.div_ceil(CORES_PER_WORKER).min(devices.len());
        let create_downlink =
            |_| Some((LinkQueue::new(Instant::now()).into(), downlink_mbit_per_second?));
        let downlinks = (0..placement.count_hosts()).filter_map(create_downlink).collect();
        let shared =
            Arc::new(Shared { placement, devices, periods, downlinks, is_stopped: false.into() });
        let mut router = Self { shared, workers: Vec::new() };
        for worker_index in 0..worker_count {
            let shared = router.shared.clone();
            let sources = (worker_index..shared.devices.len()).step_by(worker_count).collect();
            let builder = thread::Builder::new().name("router".to_owned());
            router
                .workers
                .push(builder.spawn(move || Worker::new(&shared).route_packets(sources))?);
        }
        Ok(router)
    }

    /// Returns the counts of each period.
    pub fn stop_workers(mut self) -> Vec<PacketCounts> {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        let mut totals = vec![PacketCounts::default(); self.shared.periods.len()];
        for worker in std::mem::take(&mut self.workers) {
            let counts = worker.join().expect("a worker does not panic");
            totals.iter_mut().zip(counts).for_each(|(total, counts)| total.add_counts(counts));
        }
        totals
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// A packet in flight. The order of the fields is the order of delivery.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    arrival_time: Instant,
    sequence_number: u64,
    /// Upper bound of the time that it waited in the sender's device.
    read_delay: Duration,
    destination: usize,
    has_passed_downlink: bool,
    bytes: Box<[u8]>,
}

struct Worker<'a> {
    shared: &'a Shared,
    packets: BinaryHeap<Reverse<Packet>>,
    next_sequence_number: u64,
    period_index: usize,
    counts: Vec<PacketCounts>,
}

impl<'a> Worker<'a> {
    fn new(shared: &'a Shared) -> Self {
        let counts = vec![PacketCounts::default(); shared.periods.len()];
        Self {
            shared,
            packets: BinaryHeap::new(),
            next_sequence_number: 0,
            period_index: 0,
            counts,
        }
    }

    /// Serves the machines `sources` until the router stops.
    fn route_packets(mut self, sources: Vec<usize>) -> Vec<PacketCounts> {
        // A user namespace does not permit this. The counts then show any late packets.
        let _ = setpriority_process(None, WORKER_NICE_VALUE);
        let Shared { placement, devices, periods, is_stopped, .. } = self.shared;
        let mut poll_time = Instant::now();
        let mut uplinks: Vec<_> =
            sources.iter().map(|&source| Uplink::new(placement, source, poll_time)).collect();
        let mut descriptors: Vec<_> = (sources.iter())
            .map(|&source| PollFd::from_borrowed_fd(devices[source].as_fd(), PollFlags::IN))
            .collect();
        while !is_stopped.load(Ordering::Relaxed) {
            let previous_poll_time = std::mem::replace(&mut poll_time, Instant::now());
            self.period_index =
                periods[1..].partition_point(|period| period.start_time <= poll_time);
            // After an interruption, the next pass finds the same packets.
            let _ = poll(&mut descriptors, Some(&Timespec::default()));
            for ((&source, uplink), descriptor) in
                sources.iter().zip(&mut uplinks).zip(&descriptors)
            {
                if !descriptor.revents().is_empty() {
                    self.read_packets(&devices[source], uplink, previous_poll_time);
                }
            }
            self.deliver_due_packets();
            thread::sleep(PASS_INTERVAL.saturating_sub(poll_time.elapsed()));
        }
        self.counts
    }

    /// Empties `device`, which was last empty no earlier than `previous_poll_time`.
    fn read_packets(
        &mut self,
        device: &SyncDevice,
        uplink: &mut Uplink,
        previous_poll_time: Instant,
    ) {
        let state = &self.shared.periods[self.period_index].state;
        let counts = &mut self.counts[self.period_index];
        let mut buffer = [0; MTU_BYTES];
        while let Ok(length) = device.recv(&mut buffer) {
            let (bytes, now) = (&buffer[..length], Instant::now());
            let header =
                parse_header(bytes).filter(|header| header.destination < self.shared.devices.len());
            let Some(header) = header else { continue };
            counts.sent_count += 1;
            counts.sent_bytes += length as u64;
            match uplink.schedule_packet(state, header, now) {
                Ok(arrival_time) => {
                    self.next_sequence_number += 1;
                    self.packets.push(Reverse(Packet {
                        arrival_time,
                        sequence_number: self.next_sequence_number,
                        read_delay: now - previous_poll_time,
                        destination: header.destination,
                        has_passed_downlink: false,
                        bytes: bytes.into(),
                    }));
                }
                Err(DropCause::QueueOverflow) => counts.overflow_count += 1,
                Err(DropCause::Blocked) => counts.blocked_count += 1,
                Err(DropCause::RandomLoss) => counts.lost_count += 1,
            }
        }
    }

    fn deliver_due_packets(&mut self) {
        let now = Instant::now();
        while self.packets.peek().is_some_and(|Reverse(packet)| packet.arrival_time <= now)
            && let Some(Reverse(packet)) = self.packets.pop()
        {
            let counts = &mut self.counts[self.period_index];
            if !packet.has_passed_downlink
                && let Some((queue, mbit_per_second)) =
                    self.shared.downlinks.get(packet.destination)
            {
                let mut queue = queue.lock().expect("a worker does not panic");
                match queue.queue_packet(packet.bytes.len(), *mbit_per_second, packet.arrival_time)
                {
                    Ok(arrival_time) => self.packets.push(Reverse(Packet {
                        arrival_time,
                        has_passed_downlink: true,
                        ..packet
                    })),
                    Err(_) => counts.overflow_count += 1,
                }
                continue;
            }
            counts.record_lateness(packet.read_delay + packet.arrival_time.elapsed());
            if self.shared.devices[packet.destination].send(&packet.bytes).is_err() {
                counts.overflow_count += 1;
            }
        }
    }
}
