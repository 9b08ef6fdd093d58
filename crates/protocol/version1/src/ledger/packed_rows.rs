//! A vector of rows of four integers, in which each column is as wide as its values require.

use crate::ledger::table::reserve_compactly;

const COLUMN_COUNT: usize = 4;
/// Rows that share a layout. Rewriting them takes about 1 ms, which the current block waits for.
const CHUNK_ROW_COUNT: usize = 1 << 16;
/// A column widens by a multiple of this many bits, because each widening rewrites a chunk.
const BIT_WIDTH_STEP: u32 = 2;
/// A read loads this many bytes from the start of a row, which is the size of the widest row.
const PADDING_BYTES: usize = size_of::<u128>();

pub(crate) type Row = [u32; COLUMN_COUNT];

/// A row is a little-endian integer of `row_bytes`, with column 0 in its lowest bits.
#[derive(Clone, Copy, Default)]
struct Layout {
    bit_offsets: [u32; COLUMN_COUNT],
    /// The largest value that each column holds, all of whose bits are set.
    masks: Row,
    row_bytes: usize,
}

impl Layout {
    fn can_hold(&self, row: Row) -> bool {
        row.iter().zip(&self.masks).all(|(value, mask)| value <= mask)
    }

    /// Returns the narrowest layout that holds `row` and every row that `self` holds.
    fn widen_columns(&self, row: Row) -> Self {
        let (mut layout, mut bit_count) = (Self::default(), 0);
        for (column, value) in row.into_iter().enumerate() {
            let bit_width = u32::BITS - (value | self.masks[column]).leading_zeros();
            let bit_width = bit_width.next_multiple_of(BIT_WIDTH_STEP);
            layout.bit_offsets[column] = bit_count;
            layout.masks[column] = u32::MAX.unbounded_shr(u32::BITS - bit_width);
            bit_count += bit_width;
        }
        Self { row_bytes: bit_count.div_ceil(8) as usize, ..layout }
    }

    #[inline(always)]
    fn read_row(&self, bytes: &[u8], index: usize) -> Row {
        let chunk = bytes[index * self.row_bytes..].first_chunk();
        let bits = u128::from_le_bytes(*chunk.expect("padding follows the rows"));
        let mut row = self.masks;
        for (value, bit_offset) in row.iter_mut().zip(&self.bit_offsets) {
            *value &= bits.wrapping_shr(*bit_offset) as u32;
        }
        row
    }

    #[inline(always)]
    fn write_row(&self, bytes: &mut [u8], index: usize, row: Row) {
        let mut bits = 0;
        for (value, bit_offset) in row.iter().zip(&self.bit_offsets) {
            bits |= u128::from(*value).wrapping_shl(*bit_offset);
        }
        bytes[index * self.row_bytes..][..self.row_bytes]
            .copy_from_slice(&bits.to_le_bytes()[..self.row_bytes]);
    }
}

/// A value that exceeds its column's width rewrites only its own chunk.
#[derive(Clone, Default)]
pub(crate) struct PackedRows {
    /// Each but the last has [`CHUNK_ROW_COUNT`] rows.
    chunks: Vec<Chunk>,
}

impl PackedRows {
    pub(crate) fn get_row_count(&self) -> usize {
        let count_rows = |last: &Chunk| (self.chunks.len() - 1) * CHUNK_ROW_COUNT + last.row_count;
        self.chunks.last().map_or(0, count_rows)
    }

    #[inline]
    pub(crate) fn get_row(&self, index: usize) -> Option<Row> {
        self.chunks.get(index / CHUNK_ROW_COUNT)?.get_row(index % CHUNK_ROW_COUNT)
    }

    /// Replaces the existing row at `index`.
    pub(crate) fn set_row(&mut self, index: usize, row: Row) {
        self.chunks[index / CHUNK_ROW_COUNT].set_row(index % CHUNK_ROW_COUNT, row);
    }

    pub(crate) fn push_row(&mut self, row: Row) {
        if self.get_row_count().is_multiple_of(CHUNK_ROW_COUNT) {
            let layout = self.chunks.last().map(|last| last.layout).unwrap_or_default();
            self.chunks.push(Chunk { bytes: Vec::new(), layout, row_count: 0 });
        }
        self.chunks.last_mut().expect("a chunk has space").push_row(row);
    }
}

/// Columns never narrow, so a chunk is rewritten at most 16 times for each.
#[derive(Clone)]
struct Chunk {
    /// The rows, followed by [`PADDING_BYTES`] of padding if there is any row.
    bytes: Vec<u8>,
    layout: Layout,
    row_count: usize,
}

impl Chunk {
    #[inline]
    fn get_row(&self, index: usize) -> Option<Row> {
        (index < self.row_count).then(|| self.layout.read_row(&self.bytes, index))
    }

    fn set_row(&mut self, index: usize, row: Row) {
        assert!(index < self.row_count, "index {index} exceeds row_count {}", self.row_count);
        if !self.layout.can_hold(row) {
            self.change_layout(self.layout.widen_columns(row));
        }
        self.layout.write_row(&mut self.bytes, index, row);
    }

    fn push_row(&mut self, row: Row) {
        self.row_count += 1;
        self.resize_bytes();
        self.set_row(self.row_count - 1, row);
    }

    /// Rows only move to higher offsets, so a descending pass overwrites none that it has yet to read.
    fn change_layout(&mut self, layout: Layout) {
        let old_layout = std::mem::replace(&mut self.layout, layout);
        self.resize_bytes();
        for index in (0..self.row_count).rev() {
            let row = old_layout.read_row(&self.bytes, index);
            layout.write_row(&mut self.bytes, index, row);
        }
    }

    fn resize_bytes(&mut self) {
        let size_bytes = self.row_count * self.layout.row_bytes + PADDING_BYTES;
        reserve_compactly(&mut self.bytes, size_bytes);
        self.bytes.resize(size_bytes, 0);
    }
}
