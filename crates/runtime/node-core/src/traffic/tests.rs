//! A sender's and a receiver's meter, in virtual time.

use std::time::Duration;

use dervanta_consensus::{FIRST_GUEST_ID, Message, Status, Subject};
use dervanta_crypto::BlsSignature;
use dervanta_diagnosis::DiagnosisMessage;
use dervanta_lanes::Content;
use dervanta_overlay::{BanCause, FIRST_SEED_ID};
use dervanta_sync::{SyncMessage, SyncRequest};
use dervanta_types::{Height, Parameters, ValidatorId};

use super::{Throttle, TrafficLimits, TrafficMeter};
use crate::PeerMessage;

const PEER: ValidatorId = ValidatorId(7);
const SECOND: Duration = Duration::from_secs(1);
const SHARE_BYTES: usize = 90;
/// Round intervals and network delays, in milliseconds.
const TIMINGS: [(u64, u64); 5] = [(5000, 500), (500, 500), (10, 2), (500, 1), (60_000, 20_000)];

fn create_limits((round_interval_ms, network_delay_ms): (u64, u64)) -> TrafficLimits {
    TrafficLimits::new(&Parameters { round_interval_ms, network_delay_ms, ..Parameters::default() })
}

fn create_meter() -> TrafficMeter {
    TrafficMeter::new(TrafficLimits::new(&Parameters::default()))
}

fn create_share() -> PeerMessage {
    PeerMessage::Consensus(Message::Share(Subject::Beacon(Height(1)), BlsSignature([0; 48])))
}

/// Returns a message of each component, with and without a lifetime.
fn list_messages() -> [PeerMessage; 4] {
    let subscription =
        dervanta_lanes::Message { tips: Vec::new(), content: Content::Subscription(1) };
    [
        create_share(),
        PeerMessage::Lane(subscription),
        PeerMessage::Sync(SyncMessage::LastBlock(None)),
        PeerMessage::Diagnosis(DiagnosisMessage::Query(Height(1))),
    ]
}

/// Returns the number of copies of `message` that `meter` lets its node send at `now`.
fn count_admitted(
    meter: &mut TrafficMeter,
    message: &PeerMessage,
    size_bytes: usize,
    now: Duration,
) -> usize {
    let is_admitted =
        |_: &usize| !meter.admit_recipients(&[PEER], message, size_bytes, now).is_empty();
    (0..).take_while(is_admitted).count()
}

/// Returns a size at which `message` has a rate of about 16 a second, which keeps the tests short.
fn find_slow_size(limits: TrafficLimits, message: &PeerMessage) -> usize {
    (SECOND / 16).div_duration_f64(limits.compute_send_cost(message, 0)) as usize * 1024
}

/// The link delivers nothing for `stall_seconds`, and then all that was sent meanwhile at once.
#[test]
fn never_bans_a_sender_at_its_limit_despite_stalls_and_restarts() {
    for (limits, message) in TIMINGS
        .map(create_limits)
        .into_iter()
        .flat_map(|limits| list_messages().map(|message| (limits, message)))
    {
        let size_bytes = find_slow_size(limits, &message);
        for (stall_seconds, uptime_seconds) in [(1, 2), (120, 1000), (60, 5)] {
            let (mut sender, mut receiver) = (TrafficMeter::new(limits), TrafficMeter::new(limits));
            let mut queued_count = 0;
            for time in 0..600 {
                if time % uptime_seconds == 0 {
                    sender = TrafficMeter::new(limits);
                }
                let uptime = time % uptime_seconds * SECOND;
                queued_count += count_admitted(&mut sender, &message, size_bytes, uptime);
                if time % stall_seconds == 0 {
                    for _ in 0..std::mem::take(&mut queued_count) {
                        let result =
                            receiver.charge_sender(PEER, &message, size_bytes, time * SECOND);
                        assert_eq!(result, Ok(()), "{limits:?} at {time} s");
                    }
                }
            }
        }
    }
}

#[test]
fn tolerates_a_full_queue_of_messages_that_never_expire() {
    let message = PeerMessage::Diagnosis(DiagnosisMessage::Query(Height(1)));
    let mut meter = create_meter();
    for _ in 0..message.get_priority().get_max_queued_count() {
        assert_eq!(meter.charge_sender(PEER, &message, 4, SECOND), Ok(()));
    }
}

#[test]
fn bans_a_flood_of_any_kind_from_any_class_of_peer() {
    for (message, peer) in
        list_messages().into_iter().zip([PEER, PEER, FIRST_SEED_ID, FIRST_GUEST_ID])
    {
        let mut meter = create_meter();
        let cause =
            (0..100_000).find_map(|_| meter.charge_sender(peer, &message, 1 << 20, SECOND).err());
        assert_eq!(cause, Some(BanCause::ExcessiveRate { kind: message.get_kind() }));
    }
}

#[test]
fn bans_2000_shares_a_second_within_ten_seconds() {
    let (mut meter, share) = (create_meter(), create_share());
    let mut times = (0..20_000).map(|index| index * SECOND / 2000);
    assert!(times.any(|now| meter.charge_sender(PEER, &share, SHARE_BYTES, now).is_err()));
}

#[test]
fn limits_a_sender_for_each_peer_and_kind() {
    let (mut meter, now) = (create_meter(), 10 * SECOND);
    assert_eq!(count_admitted(&mut meter, &create_share(), SHARE_BYTES, now), 4 * 64 + 1);
    let peers = [PEER, ValidatorId(8)];
    assert_eq!(meter.admit_recipients(&peers, &create_share(), SHARE_BYTES, now), peers[1..]);
    let status = PeerMessage::Consensus(Message::Status(Status::default()));
    assert_eq!(meter.admit_recipients(&peers, &status, 20, now), peers);
}

#[test]
fn expires_a_share_after_a_round_and_four_delays() {
    let lifetimes =
        TIMINGS.map(|timing| create_limits(timing).get_lifetime(&create_share()).as_secs());
    assert_eq!(lifetimes, [7, 5, 5, 5, 140]);
}

/// Each flooder sends 13 kB a second, and reconnects as soon as it may. The correct peer's late
/// messages are discarded too.
#[test]
fn bounds_the_bytes_of_3000_flooders_and_never_throttles_a_correct_peer() {
    const FLOODER_COUNT: usize = 3000;
    const FLOOD_BYTES: usize = 13_000;
    const DURATION_SECONDS: u32 = 1200;
    let (mut meter, correct_peer) = (create_meter(), ValidatorId(FLOODER_COUNT as u32));
    let (mut resume_times, mut read_bytes) = (vec![Duration::ZERO; FLOODER_COUNT], 0);
    for now in (0..DURATION_SECONDS).map(|time| time * SECOND) {
        assert_eq!(meter.charge_discard(correct_peer, 1000, now), None);
        for (id, resume_time) in (0..).zip(&mut resume_times).filter(|(_, time)| **time <= now) {
            read_bytes += if now >= 10 * SECOND { FLOOD_BYTES } else { 0 };
            if let Some(Throttle::Pause(delay) | Throttle::Suspend(delay)) =
                meter.charge_discard(ValidatorId(id), FLOOD_BYTES, now)
            {
                *resume_time = now + delay;
            }
        }
    }
    // A node receives 264 kB of transactions a second at 3,000 tx/s. The flooders offer 39 MB.
    let bytes_per_second = read_bytes / DURATION_SECONDS as usize;
    assert!(bytes_per_second < 264_000, "{bytes_per_second}");
}

#[test]
fn tolerates_a_small_excess_while_3000_flooders_are_suspended() {
    let mut meter = create_meter();
    for flooder in (100..3100).map(ValidatorId) {
        assert!(matches!(
            meter.charge_discard(flooder, 64 << 10, SECOND),
            Some(Throttle::Suspend(_))
        ));
    }
    let throttles =
        [32 << 10, 1400].map(|size_bytes| meter.charge_discard(PEER, size_bytes, SECOND));
    assert_eq!(throttles, [None, None]);
}

#[test]
fn pauses_a_small_excess_and_suspends_a_large_one_once() {
    let mut meter = create_meter();
    let throttles = [32 << 10, 16 << 10, 8 << 10, 16 << 10, 16 << 10]
        .map(|size_bytes| meter.charge_discard(PEER, size_bytes, SECOND));
    let [pause, suspension] = [Throttle::Pause(SECOND), Throttle::Suspend(60 * SECOND)].map(Some);
    assert_eq!(throttles, [None, None, pause, suspension, None]);
}

#[test]
fn suspends_a_peer_that_needs_one_short_pause_after_another() {
    let (mut meter, mut now) = (create_meter(), SECOND);
    let is_suspended = (0..1000).any(|_| match meter.charge_discard(PEER, 100, now) {
        Some(Throttle::Pause(delay)) => {
            now += delay;
            false
        }
        throttle => throttle.is_some(),
    });
    assert!(is_suspended && now > 2 * SECOND, "{now:?}");
}

#[test]
fn finds_a_bulk_message_unsolicited_only_if_no_request_can_explain_it() {
    let request = PeerMessage::Sync(SyncMessage::Request(SyncRequest::LastBlock(Height(1))));
    let (mut meter, now) = (create_meter(), 3600 * SECOND);
    assert!(!meter.is_unsolicited(PEER, 60 * SECOND));
    meter.admit_recipients(&[PEER], &request, 4, now);
    let peers = [PEER, FIRST_SEED_ID, ValidatorId(8)];
    assert_eq!(peers.map(|peer| meter.is_unsolicited(peer, now)), [false, false, true]);
    meter.admit_recipients(&[FIRST_SEED_ID], &request, 4, now);
    assert!(!meter.is_unsolicited(ValidatorId(8), now));
}

/// Nothing reports these messages as discarded, so only each peer's own rate limits them.
#[test]
#[should_panic(expected = "known issue: lane statuses can fill a link")]
fn known_issue_many_validators_can_flood_messages_that_a_node_handles() {
    const LINK_BYTES_PER_SECOND: usize = 12_500_000;
    let status = dervanta_lanes::Message { tips: Vec::new(), content: Content::Status };
    let (mut meter, status) = (create_meter(), PeerMessage::Lane(status));
    let is_tolerated = (0..3000).map(ValidatorId).all(|peer| {
        let mut times = (0..600).map(|index| index * SECOND / 10);
        times.all(|now| {
            meter.charge_sender(peer, &status, LINK_BYTES_PER_SECOND / 30_000, now).is_ok()
        })
    });
    assert!(!is_tolerated, "known issue: lane statuses can fill a link");
}
