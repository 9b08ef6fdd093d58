//! The dictionary of item names. Games mint many items with one name, so an item stores an index.

use std::sync::Arc;

use foldhash::fast::RandomState;
use string_interner::backend::StringBackend;
use string_interner::{DefaultSymbol, StringInterner, Symbol};

/// A block that adds a name copies one chunk of at most this many.
const NAMES_PER_CHUNK: usize = 1 << 14;
/// The dictionary never drops a name, so it is bounded.
const MAX_CHUNK_COUNT: usize = 8;

/// A copy-on-write dictionary, so that a block never waits for a reader of low priority. No
/// commitment or size depends on its content.
#[derive(Clone, Default)]
pub(crate) struct NameDictionary {
    chunks: Vec<Arc<StringInterner<StringBackend, RandomState>>>,
}

impl NameDictionary {
    /// Returns the index of `name`, unless that is new and the dictionary is full.
    pub fn intern_name(&mut self, name: &str) -> Option<u32> {
        let mut chunks = self.chunks.iter().enumerate();
        let location = chunks.find_map(|(index, chunk)| Some((index, chunk.get(name)?)));
        let (chunk_index, symbol) = location.or_else(|| self.append_name(name))?;
        Some((chunk_index * NAMES_PER_CHUNK + symbol.to_usize()) as u32)
    }

    /// Returns the name at an `index` from [`Self::intern_name`].
    #[inline]
    pub fn get_name(&self, index: u32) -> &str {
        let chunk = &self.chunks[index as usize / NAMES_PER_CHUNK];
        let symbol = DefaultSymbol::try_from_usize(index as usize % NAMES_PER_CHUNK);
        symbol.and_then(|symbol| chunk.resolve(symbol)).expect("the name is interned")
    }

    fn append_name(&mut self, name: &str) -> Option<(usize, DefaultSymbol)> {
        let index = self.chunks.partition_point(|chunk| chunk.len() == NAMES_PER_CHUNK);
        self.chunks.resize_with(MAX_CHUNK_COUNT.min(index + 1), || Arc::new(StringInterner::new()));
        Some((index, Arc::make_mut(self.chunks.get_mut(index)?).get_or_intern(name)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_are_independent_and_a_full_dictionary_keeps_its_names() {
        let name_count = (NAMES_PER_CHUNK * MAX_CHUNK_COUNT) as u32;
        let mut names = NameDictionary::default();
        names.intern_name("0");
        let mut fork = names.clone();
        assert_eq!(fork.intern_name("fork"), Some(1));
        for index in (0..name_count).chain(0..name_count) {
            assert_eq!(names.intern_name(&index.to_string()), Some(index));
            assert_eq!(names.get_name(index), index.to_string());
        }
        assert_eq!((names.intern_name("fork"), fork.get_name(1)), (None, "fork"));
    }
}
