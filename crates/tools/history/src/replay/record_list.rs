//! A list whose genesis records are loaded on first use.
//!
//! An item takes over 100 bytes here and about 15 in the ledger, and a run uses few of them.

use std::borrow::Cow;
use std::ops::{Index, IndexMut};
use std::sync::OnceLock;

use rayon::prelude::*;

const PAGE_LENGTH: usize = 64;

type Page<R> = [OnceLock<Box<R>>; PAGE_LENGTH];

/// The records of a [`Table`](super::Table), by index.
pub struct RecordList<R> {
    genesis_count: usize,
    load_record: Box<dyn Fn(usize) -> R + Send + Sync>,
    /// The genesis records that have been used.
    pages: Vec<OnceLock<Box<Page<R>>>>,
    later_records: Vec<R>,
}

impl<R: Clone + Send + Sync + 'static> From<Vec<R>> for RecordList<R> {
    fn from(records: Vec<R>) -> Self {
        Self::new(records.len(), move |index| records[index].clone())
    }
}

impl<R: Clone> RecordList<R> {
    /// Creates a list of `genesis_count` records, which `load_record` returns by index.
    pub fn new(
        genesis_count: usize,
        load_record: impl Fn(usize) -> R + Send + Sync + 'static,
    ) -> Self {
        let pages = vec![OnceLock::new(); genesis_count.div_ceil(PAGE_LENGTH)];
        Self { genesis_count, load_record: Box::new(load_record), pages, later_records: Vec::new() }
    }

    /// Returns the number of records.
    pub fn len(&self) -> usize {
        self.genesis_count + self.later_records.len()
    }

    /// Returns whether the list has no record.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns every record, and keeps each in memory.
    pub fn iter(&self) -> impl Iterator<Item = &R> {
        (0..self.len()).map(|index| &self[index])
    }

    /// Returns the existing record at `index`, without keeping it in memory.
    pub fn read_record(&self, index: usize) -> Cow<'_, R> {
        if index >= self.genesis_count {
            return Cow::Borrowed(&self[index]);
        }
        match self.pages[index / PAGE_LENGTH].get().and_then(|page| page[index % PAGE_LENGTH].get())
        {
            Some(record) => Cow::Borrowed(record),
            None => Cow::Owned((self.load_record)(index)),
        }
    }

    /// Returns the sum of `get_value` over all records, without keeping them in memory.
    pub(super) fn sum_values(&self, get_value: impl Fn(&R) -> u64 + Sync) -> u128
    where
        R: Send + Sync,
    {
        let indices = (0..self.len()).into_par_iter();
        indices.map(|index| u128::from(get_value(&self.read_record(index)))).sum()
    }

    pub(super) fn push_record(&mut self, record: R) {
        self.later_records.push(record);
    }

    /// Removes the records from the index `length`, none of which is a genesis record.
    pub(super) fn truncate_records(&mut self, length: usize) {
        self.later_records.truncate(length - self.genesis_count);
    }

    fn cache_record(&self, index: usize) -> &R {
        let page = self.pages[index / PAGE_LENGTH]
            .get_or_init(|| Box::new([const { OnceLock::new() }; PAGE_LENGTH]));
        page[index % PAGE_LENGTH].get_or_init(|| Box::new((self.load_record)(index)))
    }
}

impl<R: Clone> Index<usize> for RecordList<R> {
    type Output = R;

    fn index(&self, index: usize) -> &R {
        match index.checked_sub(self.genesis_count) {
            Some(offset) => &self.later_records[offset],
            None => self.cache_record(index),
        }
    }
}

impl<R: Clone> IndexMut<usize> for RecordList<R> {
    fn index_mut(&mut self, index: usize) -> &mut R {
        if let Some(offset) = index.checked_sub(self.genesis_count) {
            return &mut self.later_records[offset];
        }
        self.cache_record(index);
        let page = self.pages[index / PAGE_LENGTH].get_mut();
        page.and_then(|page| page[index % PAGE_LENGTH].get_mut()).expect("the record is cached")
    }
}
