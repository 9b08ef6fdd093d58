use futures::FutureExt;

use super::Resource::{BlockBytes, Connections, ResponseBytes};
use super::*;

fn connect_from(quotas: &Quotas, address: &str) -> Arc<Connection> {
    quotas.admit_connection(address.parse().unwrap()).unwrap()
}

fn is_evicted(connection: &Connection) -> bool {
    connection.eviction.notified().now_or_never().is_some()
}

#[test]
fn competing_addresses_converge_to_equal_shares() {
    let quotas = Quotas::new([(Connections, 10_000), (ResponseBytes, 1000)]);
    let mut permits = Vec::new();
    for host in 0..20 {
        let connect = || connect_from(&quotas, &format!("192.0.2.{host}"));
        permits.extend(std::iter::from_fn(|| connect().reserve_units(ResponseBytes, 10).ok()));
    }
    let get_bytes = |client: &ClientEntry| client.usage[ResponseBytes as usize];
    assert_eq!(Vec::from_iter(quotas.0.lock().clients.values().map(get_bytes)), [50; 20]);
    drop(permits);
    let table = quotas.0.lock();
    assert_eq!((table.usage, table.clients.len()), (Usage::default(), 0));
}

#[test]
fn an_address_replaces_only_its_idle_connections() {
    let quotas = Quotas::new([(Connections, 2), (ResponseBytes, 10)]);
    let [busy, idle] = ["2001:db8::1", "2001:db8:0:1::2"].map(|host| connect_from(&quotas, host));
    let _first_permit = busy.clone().reserve_units(ResponseBytes, 1).unwrap();
    let _second_permit = connect_from(&quotas, "2001:db8::3").reserve_units(ResponseBytes, 1);
    assert_eq!((is_evicted(&busy), is_evicted(&idle)), (false, true));
    assert!(quotas.admit_connection("2001:db8::4".parse().unwrap()).is_err());
}

#[test]
fn serves_one_block_above_the_capacity_at_a_time() {
    let connection = connect_from(&Quotas::new([(Connections, 1), (BlockBytes, 10)]), "192.0.2.1");
    let _permit = connection.clone().reserve_units(BlockBytes, 11).unwrap();
    assert!(connection.reserve_units(BlockBytes, 1).is_err());
}

#[test]
fn a_new_address_replaces_the_longest_idle_connection() {
    let quotas = Quotas::new([(Connections, 3), (ResponseBytes, 10)]);
    let connections = [1, 2, 3].map(|host| connect_from(&quotas, &format!("192.0.2.{host}")));
    let _first_permit = connections[0].clone().reserve_units(ResponseBytes, 1).unwrap();
    drop(connections[1].clone().reserve_units(ResponseBytes, 1));
    let _second_permit = connect_from(&quotas, "192.0.2.4").reserve_units(ResponseBytes, 1);
    assert_eq!(connections.each_ref().map(|entry| is_evicted(entry)), [false, false, true]);
    // An address that already has its share gets no second connection.
    assert!(quotas.admit_connection("192.0.2.4".parse().unwrap()).is_err());
}
