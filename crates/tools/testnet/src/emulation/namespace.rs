//! A network namespace whose only route leads to a TUN device.
//!
//! The namespace has no name and no mount, so the kernel removes it with its last process and
//! descriptor, also after a crash. The machine's own network configuration never changes.

use std::fs::File;
use std::net::Ipv4Addr;
use std::process::Command;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::model::PacketHeader;

pub(super) const MTU_BYTES: usize = 1500;
const SUBNET: &str = "10.200.0.0/16";
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
const DEVICE_NAME: &str = "uplink";
/// Packets that wait for the router. The limit is so high that only the router drops any.
const DEVICE_QUEUE_LENGTH: usize = 20_000;
const TCP_PROTOCOL_NUMBER: u8 = 6;
const TCP_FLAGS_OFFSET: usize = 13;
const SYN_FLAG: u8 = 0x02;
const ACK_FLAG: u8 = 0x10;

/// Returns the address of the emulated machine `machine_index`.
pub(super) fn get_address(machine_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine_index as u32)
}

/// Returns `None` unless `packet` is an IPv4 packet to the address of a machine index.
pub(super) fn parse_header(packet: &[u8]) -> Option<PacketHeader> {
    let header: &[u8; 20] = packet.first_chunk().filter(|header| header[0] >> 4 == 4)?;
    let address = u32::from_be_bytes(*header.last_chunk()?);
    let flags = packet.get(4 * usize::from(header[0] & 0x0f) + TCP_FLAGS_OFFSET);
    Some(PacketHeader {
        destination: address.checked_sub(FIRST_ADDRESS.to_bits())? as usize,
        byte_count: packet.len(),
        is_connection_request: header[9] == TCP_PROTOCOL_NUMBER
            && flags.is_some_and(|flags| flags & (SYN_FLAG | ACK_FLAG) == SYN_FLAG),
    })
}

/// The network stack of one emulated machine.
pub(super) struct Namespace(File);

impl Namespace {
    /// Returns the namespace of `machine_index`, and the non-blocking device that carries its packets.
    pub fn create_machine(machine_index: usize) -> Result<(Self, SyncDevice)> {
        run_in_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context(
                "cannot create a network namespace; run as root, or under `unshare --map-root-user`",
            )?;
            let device = (DeviceBuilder::new().name(DEVICE_NAME).build_sync())
                .context("cannot create a device with /dev/net/tun")?;
            device.set_nonblocking(true)?;
            run_ip_command("link set lo up")?;
            run_ip_command(&format!(
                "link set {DEVICE_NAME} up mtu {MTU_BYTES} txqueuelen {DEVICE_QUEUE_LENGTH}"
            ))?;
            run_ip_command(&format!(
                "address add {} dev {DEVICE_NAME}",
                get_address(machine_index)
            ))?;
            // A namespace inherits the machine's default congestion control, which may be BBR.
            run_ip_command(&format!("route add {SUBNET} dev {DEVICE_NAME} congctl cubic"))?;
            Ok((Self(File::open("/proc/thread-self/ns/net")?), device))
        })
    }

    /// Calls `function` inside the namespace. The processes that it starts stay there.
    pub fn run_function<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        run_in_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET).context("cannot enter a network namespace")?;
            function()
        })
    }
}

/// The namespace is a property of a thread, so a new thread leaves the caller's unchanged.
fn run_in_thread<T: Send>(function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(function).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn run_ip_command(arguments: &str) -> Result<()> {
    // Most distributions omit these directories from the PATH of a user other than root.
    let mut path = env::var_os("PATH").unwrap_or_else(|| "/usr/bin".into());
    path.push(":/usr/sbin:/sbin");
    let output = (Command::new("ip").env("PATH", path).args(arguments.split(' ')).output())
        .context("cannot run `ip`; install iproute2")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", message.trim());
    Ok(())
}
