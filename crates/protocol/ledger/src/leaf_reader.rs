//! Reads the fields of an encoded leaf without building its records.

/// The encoding of `None`.
pub(crate) const NONE_TAG: u8 = 0;
/// The byte before the value of a `Some`.
pub(crate) const SOME_TAG: u8 = 1;

/// The unread bytes of a leaf. A trusted root has authenticated them, so they are canonical.
#[derive(Clone, Copy)]
pub(crate) struct LeafReader<'a>(pub &'a [u8]);

impl<'a> LeafReader<'a> {
    #[inline(always)]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.0.split_off(..LENGTH)?.try_into().ok()
    }

    /// Reads one byte, and fails unless it is `expected_tag`.
    #[inline(always)]
    pub fn skip_tag(&mut self, expected_tag: u8) -> Option<()> {
        (self.read_array()? == [expected_tag]).then_some(())
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for byte_index in 0..u64::BITS.div_ceil(7) {
            let [byte] = self.read_array()?;
            value |= u64::from(byte & 0x7f) << (7 * byte_index);
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline(always)]
    pub fn read_byte_string(&mut self) -> Option<&'a [u8]> {
        let size_bytes: usize = self.read_varint()?.try_into().ok()?;
        self.0.split_off(..size_bytes)
    }

    /// Reads a value of a rare form through serde.
    pub fn read_value<T: serde::de::DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }
}
