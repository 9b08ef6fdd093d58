//! Passes final blocks to a node process, each with a length prefix.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::Result;
use dervanta_node::{BlockExecutor, Extension};
use dervanta_types::FinalBlock;
use dervanta_types::encoding::{decode_versioned, encode_versioned};

/// Makes a node execute the blocks from the Unix socket at this path, and exit when they end.
pub struct BlockFeed(pub PathBuf);

impl Extension for BlockFeed {
    fn attach_executor(&self, execute_block: BlockExecutor) {
        let path = self.0.clone();
        std::thread::spawn(move || {
            let Err(error) = receive_blocks(&path, &execute_block);
            eprintln!("the block feed ended: {error:#}");
            std::process::exit(1)
        });
    }
}

fn receive_blocks(path: &Path, execute_block: &BlockExecutor) -> Result<std::convert::Infallible> {
    let mut stream = UnixStream::connect(path)?;
    loop {
        let mut size_field = [0; 4];
        stream.read_exact(&mut size_field)?;
        let mut bytes = vec![0; u32::from_le_bytes(size_field) as usize];
        stream.read_exact(&mut bytes)?;
        execute_block(&decode_versioned(&bytes)?)?;
    }
}

/// Blocks while the socket's buffer is full, so the node sets the rate.
pub(super) fn send_block(mut stream: &UnixStream, block: &FinalBlock) -> std::io::Result<()> {
    let bytes = encode_versioned(block);
    stream.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())
}
