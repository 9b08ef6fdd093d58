//! Shares a server's resources between client addresses.
//!
//! One address may use all of a resource. Once a resource is exhausted, an address
//! takes what it needs from the one that holds the most, by closing that one's connections. Every
//! address can therefore get an equal share, however many others compete.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const RESOURCE_COUNT: usize = Resource::BlockBytes as usize + 1;
const POOL_COUNT: usize = Pool::ShortRead as usize + 1;
pub(crate) const THREAD_POOL_COUNT: usize = Pool::Replay as usize + 1;
/// Calls of one client that run or wait in a pool. Its others wait behind them, so clients take turns.
pub(crate) const MAX_CLIENT_CALL_COUNT: usize = 2;
/// One subscriber controls a whole IPv6 prefix of this length.
const IPV6_PREFIX_BITS: u32 = 56;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resource {
    Connections,
    Requests,
    LongPolls,
    ReceiptQueries,
    EventStreams,
    QueuedTransactions,
    QueuedDiskReads,
    QueuedRemoteReads,
    BodyBytes,
    ResponseBytes,
    BlockBytes,
}

impl Resource {
    fn get_description(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::Requests => "concurrent requests",
            Self::LongPolls => "waiting requests",
            Self::ReceiptQueries => "receipt queries in progress",
            Self::EventStreams => "event streams",
            Self::QueuedTransactions => "transactions awaiting verification",
            Self::QueuedDiskReads => "queued disk reads",
            Self::QueuedRemoteReads => "queued reads from history stores",
            Self::BodyBytes => "buffered request bytes",
            Self::ResponseBytes => "unsent response bytes",
            Self::BlockBytes => "unsent bytes of block bodies",
        }
    }
}

/// A kind of work at which clients take turns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pool {
    MemoryRead,
    DiskRead,
    Admission,
    /// Proofs whose cost grows with a ticket list.
    TicketProof,
    /// Proofs whose cost grows with the account table.
    BalanceProof,
    /// Reads that decode a large record.
    LargeRead,
    /// Reads from history stores.
    RemoteRead,
    Replay,
    /// This and the next three wait for the uplink, and have no threads.
    UrgentResponse,
    LongResponse,
    ShortEvent,
    LongEvent,
    /// Reads that run on the async runtime.
    ShortRead,
}

#[derive(Debug, thiserror::Error)]
#[error("the node is at its limit of {capacity} {}", resource.get_description())]
pub(crate) struct QuotaError {
    resource: Resource,
    capacity: usize,
}

/// Units of each [`Resource`].
type Usage = [usize; RESOURCE_COUNT];

struct ConnectionEntry {
    usage: Usage,
    /// Value of [`Table::sequence`] at the last reservation.
    last_sequence: u64,
    eviction: Arc<Notify>,
}

impl ConnectionEntry {
    /// Returns whether it holds nothing but its own unit of [`Resource::Connections`].
    fn is_idle(&self) -> bool {
        self.usage.iter().sum::<usize>() == 1
    }
}

struct ClientEntry {
    usage: Usage,
    connections: HashMap<u64, ConnectionEntry>,
    turns: Arc<[Arc<Semaphore>; POOL_COUNT]>,
}

struct ClientHandle {
    address: IpAddr,
    turns: Arc<[Arc<Semaphore>; POOL_COUNT]>,
}

#[derive(Default)]
struct Table {
    capacities: Usage,
    usage: Usage,
    clients: HashMap<IpAddr, ClientEntry>,
    sequence: u64,
}

impl Table {
    /// Evicts connections until `client` can take `unit_count` units. A reservation above the whole
    /// capacity succeeds only for a block, which must be readable whatever its size.
    fn free_units(
        &mut self,
        client: IpAddr,
        resource: Resource,
        unit_count: usize,
    ) -> Result<(), QuotaError> {
        let capacity = self.capacities[resource as usize];
        let unit_count =
            if resource == Resource::BlockBytes { unit_count.min(capacity) } else { unit_count };
        while self.usage[resource as usize] + unit_count > capacity {
            let victim = self.choose_victim(client, resource, unit_count);
            let (address, id) = victim.ok_or(QuotaError { resource, capacity })?;
            self.remove_connection(address, id);
        }
        Ok(())
    }

    fn choose_victim(
        &self,
        client: IpAddr,
        resource: Resource,
        unit_count: usize,
    ) -> Option<(IpAddr, u64)> {
        let index = resource as usize;
        let own_count = self.clients.get(&client).map_or(0, |entry| entry.usage[index]);
        let (&largest, entry) = self.clients.iter().max_by_key(|(_, entry)| entry.usage[index])?;
        if entry.usage[index] > own_count + unit_count {
            let victim = entry.connections.iter().max_by_key(|(_, entry)| {
                (entry.usage[index], entry.is_idle(), Reverse(entry.last_sequence))
            });
            return victim.map(|(&id, _)| (largest, id));
        }
        if resource != Resource::Connections {
            return None;
        }
        // A new connection replaces an idle one of its own address, or of one that holds more.
        (self.clients.iter())
            .filter(|(address, entry)| **address == client || entry.usage[index] > own_count)
            .flat_map(|(&address, entry)| {
                let idle_connections =
                    entry.connections.iter().filter(|(_, entry)| entry.is_idle());
                idle_connections.map(move |(&id, entry)| (entry.last_sequence, address, id))
            })
            .min()
            .map(|(_, address, id)| (address, id))
    }

    /// Releases everything that the connection holds, and tells its task to close it.
    fn remove_connection(&mut self, address: IpAddr, id: u64) {
        if let Some(connection) = self.take_connection(address, id) {
            connection.eviction.notify_one();
        }
    }

    /// Charges `connection` and everything that it holds to `address`.
    fn insert_connection(
        &mut self,
        address: IpAddr,
        id: u64,
        connection: ConnectionEntry,
    ) -> ClientHandle {
        let client = self.clients.entry(address).or_insert_with(|| ClientEntry {
            usage: Usage::default(),
            connections: HashMap::new(),
            turns: Arc::new(std::array::from_fn(|_| Semaphore::new(MAX_CLIENT_CALL_COUNT).into())),
        });
        for (index, unit_count) in connection.usage.into_iter().enumerate() {
            client.usage[index] += unit_count;
            self.usage[index] += unit_count;
        }
        client.connections.insert(id, connection);
        ClientHandle { address, turns: client.turns.clone() }
    }

    /// Reverses [`Self::insert_connection`].
    fn take_connection(&mut self, address: IpAddr, id: u64) -> Option<ConnectionEntry> {
        let client = self.clients.get_mut(&address)?;
        let connection = client.connections.remove(&id)?;
        for (index, unit_count) in connection.usage.into_iter().enumerate() {
            client.usage[index] -= unit_count;
            self.usage[index] -= unit_count;
        }
        if client.connections.is_empty() {
            self.clients.remove(&address);
        }
        Some(connection)
    }

    /// Does nothing for a connection that is evicted.
    fn add_usage(&mut self, connection: &Connection, resource: Resource, unit_count: isize) {
        let Some(client) = self.clients.get_mut(&connection.get_address()) else { return };
        let Some(entry) = client.connections.get_mut(&connection.id) else { return };
        self.sequence += 1;
        entry.last_sequence = self.sequence;
        for usage in [&mut entry.usage, &mut client.usage, &mut self.usage] {
            usage[resource as usize] = usage[resource as usize].strict_add_signed(unit_count);
        }
    }
}

/// The resources of one server.
#[derive(Clone)]
pub(crate) struct Quotas(Arc<Mutex<Table>>);

impl Quotas {
    pub fn new(capacities: impl IntoIterator<Item = (Resource, usize)>) -> Self {
        let mut table = Table::default();
        for (resource, capacity) in capacities {
            table.capacities[resource as usize] = capacity;
        }
        Self(Arc::new(Mutex::new(table)))
    }

    pub fn get_capacity(&self, resource: Resource) -> usize {
        self.0.lock().capacities[resource as usize]
    }

    pub fn admit_connection(&self, address: IpAddr) -> Result<Arc<Connection>, QuotaError> {
        let (client, eviction) = (identify_client(address), Arc::new(Notify::new()));
        let mut table = self.0.lock();
        table.free_units(client, Resource::Connections, 1)?;
        let id = table.sequence;
        let entry = ConnectionEntry {
            usage: Usage::default(),
            last_sequence: id,
            eviction: eviction.clone(),
        };
        let client = Mutex::new(table.insert_connection(client, id, entry));
        let connection = Connection { quotas: self.clone(), client, id, eviction };
        table.add_usage(&connection, Resource::Connections, 1);
        Ok(Arc::new(connection))
    }
}

fn identify_client(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into()
        }
        address => address,
    }
}

tokio::task_local! {
    /// HTTP/1 runs a connection's handlers and response bodies on the connection's own task.
    static CURRENT_CONNECTION: Arc<Connection>;
}

/// The account to which a connection's requests are charged.
pub(crate) struct Connection {
    quotas: Quotas,
    /// It changes only under the lock of `quotas`.
    client: Mutex<ClientHandle>,
    id: u64,
    eviction: Arc<Notify>,
}

impl Connection {
    /// Runs `serve` as the current connection. Returns `None` if that is evicted first.
    pub async fn run_until_evicted<T>(
        self: Arc<Self>,
        serve: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            output = CURRENT_CONNECTION.scope(self.clone(), serve) => Some(output),
        }
    }

    /// Returns the connection of the calling handler.
    pub fn get_current() -> Arc<Self> {
        CURRENT_CONNECTION.get()
    }

    /// Takes `unit_count` units of `resource` until the permit is dropped.
    pub fn reserve_units(
        self: Arc<Self>,
        resource: Resource,
        unit_count: usize,
    ) -> Result<Permit, QuotaError> {
        let mut permit = Permit { connection: self, resource, unit_count: 0 };
        permit.grow_to(unit_count).map(|()| permit)
    }

    /// Waits until the client may queue another call in `pool`.
    pub async fn wait_for_turn(&self, pool: Pool) -> OwnedSemaphorePermit {
        let turns = self.client.lock().turns.clone();
        acquire_permit(&turns[pool as usize]).await
    }

    /// Returns once the other ready tasks have run. The runtime serves its tasks in order, so this
    /// lets only [`MAX_CLIENT_CALL_COUNT`] of a client's connections compute before another client.
    pub async fn yield_to_other_clients(&self) {
        let _turn = self.wait_for_turn(Pool::ShortRead).await;
        tokio::task::yield_now().await;
    }

    /// Charges the connection to `address` from now on. A proxy reuses one for many clients.
    pub fn assign_client(&self, address: IpAddr) {
        let (address, mut table) = (identify_client(address), self.quotas.0.lock());
        if address != self.get_address()
            && let Some(entry) = table.take_connection(self.get_address(), self.id)
        {
            *self.client.lock() = table.insert_connection(address, self.id, entry);
        }
    }

    pub fn get_address(&self) -> IpAddr {
        self.client.lock().address
    }

    pub fn close_socket(&self) {
        self.quotas.0.lock().remove_connection(self.get_address(), self.id);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close_socket();
    }
}

pub(crate) struct Permit {
    connection: Arc<Connection>,
    resource: Resource,
    unit_count: usize,
}

impl Permit {
    pub fn grow_to(&mut self, unit_count: usize) -> Result<(), QuotaError> {
        if unit_count > self.unit_count {
            let added_count = unit_count - self.unit_count;
            let mut table = self.connection.quotas.0.lock();
            table.free_units(self.connection.get_address(), self.resource, added_count)?;
            table.add_usage(&self.connection, self.resource, added_count as isize);
            self.unit_count = unit_count;
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.unit_count > 0 {
            let mut table = self.connection.quotas.0.lock();
            table.add_usage(&self.connection, self.resource, -(self.unit_count as isize));
        }
    }
}

pub(crate) async fn acquire_permit(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests;
