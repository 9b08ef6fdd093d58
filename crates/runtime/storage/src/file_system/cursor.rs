//! Sequential access to a file.

use std::io::{self, Read, Write};

use super::data_file::DataFile;

/// Reads or writes a file from its start. Each call is a system call, so give it a buffer.
#[derive(Debug)]
pub struct FileCursor {
    file: DataFile,
    offset: u64,
}

impl From<DataFile> for FileCursor {
    fn from(file: DataFile) -> Self {
        Self { file, offset: 0 }
    }
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let remaining_bytes = self.file.read_size_bytes()?.saturating_sub(self.offset);
        let size_bytes = remaining_bytes.min(buffer.len() as u64) as usize;
        buffer[..size_bytes].copy_from_slice(&self.file.read_at(self.offset, size_bytes)?);
        self.offset += size_bytes as u64;
        Ok(size_bytes)
    }
}

impl Write for FileCursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_at(self.offset, bytes)?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
