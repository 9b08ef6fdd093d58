//! Encoded sizes of the transaction format and of its alternatives.

use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Height, Transaction, TransactionBody};
use serde::Serialize;

/// Prints the mean size of the transactions of `block` with each choice of header fields.
pub fn print_transaction_sizes(block: &[Transaction]) {
    for height in [1_000, 1_000_000, 10_000_000].map(Height) {
        print_size(&format!("height {height}, random salt"), block, |body| {
            (body.sender, height, body.salt)
        });
    }
    let height = Height(1_000_000);
    print_size("salt 0", block, |body| (body.sender, height, 0_u32));
    print_size("salt below 2^14", block, |body| (body.sender, height, body.salt >> 18));
    print_size("fixed 4-byte salt", block, |body| (body.sender, height, body.salt.to_le_bytes()));
    print_size("1-byte expiry", block, |body| (body.sender, height.0 as u8, body.salt));
    print_size("nonce 1000, no expiry", block, |body| (body.sender, 1_000_u64));
    print_size("nonce 1000 and expiry", block, |body| (body.sender, height, 1_000_u64));
    print_size("public key as sender", block, |body| ([0_u8; 32], height, body.salt));
}

fn print_size<H: Serialize>(
    label: &str,
    block: &[Transaction],
    build_header: impl Fn(&TransactionBody) -> H,
) {
    let get_size = |Transaction { body, signature }: &Transaction| {
        get_encoded_size(&(build_header(body), &body.operation, signature))
    };
    let total_bytes: usize = block.iter().map(get_size).sum();
    println!("transaction, {label}: {:.1} bytes", total_bytes as f64 / block.len() as f64);
}
