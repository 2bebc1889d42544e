//! An ordered map in bounded memory: a B+ tree that evicts its pages to a [`ScratchFile`].
//!
//! The path to the largest key is never evicted, so the current height needs no read, and a map of
//! a few hundred entries performs no I/O. A page is deleted when it is empty, and never merged.

use std::num::NonZeroUsize;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::Mutex;

use crate::scratch_file::{ScratchFile, Slot};

/// Unit tests use small pages to get deep trees.
const MAX_PAGE_ENTRIES: usize = if cfg!(test) { 4 } else { 64 };
/// Pages are evicted after this many have been created or loaded for modification.
const MAX_DIRTY_PAGES: usize = 8;
const CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// A type that a page can hold.
pub(crate) trait PageValue: Clone + BorshSerialize + BorshDeserialize {}

impl<T: Clone + BorshSerialize + BorshDeserialize> PageValue for T {}

#[derive(BorshSerialize, BorshDeserialize)]
enum Page<K, V> {
    Leaf(Vec<(K, V)>),
    /// Each child with the lower bound of its keys. The first child's bound is ignored.
    Branch(Vec<(K, Page<K, V>)>),
    Evicted(Slot),
}

/// Returns the index of the child whose range contains `key`.
fn find_child_index<K: Ord, T>(children: &[(K, T)], key: &K) -> usize {
    children[1..].partition_point(|(bound, _)| bound <= key)
}

/// Splits off the upper half of too many `entries`, and returns it with its first key.
fn split_entries<K: Copy, T>(entries: &mut Vec<(K, T)>) -> Option<(K, Vec<(K, T)>)> {
    (entries.len() > MAX_PAGE_ENTRIES).then(|| {
        let upper = entries.split_off(entries.len() / 2);
        entries.shrink_to_fit();
        (upper[0].0, upper)
    })
}

#[derive(Clone, Copy)]
enum Direction {
    Ascending,
    Descending,
}

/// Moves pages between memory and the file.
struct Pager<K, V> {
    file: Option<Arc<ScratchFile>>,
    /// Recently read evicted pages. Never held during I/O.
    cache: Mutex<LruCache<Slot, Arc<Page<K, V>>>>,
    dirty_page_count: usize,
}

impl<K: Copy + Ord + PageValue, V: PageValue> Pager<K, V> {
    fn get_file(&self) -> &ScratchFile {
        self.file.as_ref().expect("only a map with a file evicts pages")
    }

    fn read_page(&self, slot: Slot) -> Page<K, V> {
        borsh::from_slice(&self.get_file().read_page(slot)).expect("this process encoded the page")
    }

    /// Returns the first entry from `start` in `direction`.
    fn find_entry(
        &self,
        page: &Page<K, V>,
        start: Bound<K>,
        direction: Direction,
    ) -> Option<(K, V)> {
        let find_index = |children| match &start {
            Bound::Included(key) | Bound::Excluded(key) => Some(find_child_index(children, key)),
            Bound::Unbounded => None,
        };
        let search_child = |(_, child): &(K, Page<K, V>)| self.find_entry(child, start, direction);
        match (page, direction) {
            (Page::Leaf(entries), Direction::Ascending) => {
                let range = (start, Bound::Unbounded);
                entries.get(entries.partition_point(|(key, _)| !range.contains(key))).cloned()
            }
            (Page::Leaf(entries), Direction::Descending) => {
                let range = (Bound::Unbounded, start);
                entries[..entries.partition_point(|(key, _)| range.contains(key))].last().cloned()
            }
            (Page::Branch(children), Direction::Ascending) => {
                children[find_index(children).unwrap_or(0)..].iter().find_map(search_child)
            }
            (Page::Branch(children), Direction::Descending) => {
                let last_index = find_index(children).unwrap_or(children.len() - 1);
                children[..=last_index].iter().rev().find_map(search_child)
            }
            (&Page::Evicted(slot), _) => {
                let cached = self.cache.lock().get(&slot).cloned();
                let page = cached.unwrap_or_else(|| {
                    let page = Arc::new(self.read_page(slot));
                    self.cache.lock().put(slot, page.clone());
                    page
                });
                self.find_entry(&page, start, direction)
            }
        }
    }

    /// Exchanges the value of `key` with `value`, where `None` is an absent entry. Returns the new
    /// sibling if `page` was split.
    fn swap_value(
        &mut self,
        page: &mut Page<K, V>,
        key: K,
        value: &mut Option<V>,
    ) -> Option<(K, Page<K, V>)> {
        match page {
            Page::Leaf(entries) => {
                let index = entries.partition_point(|(other, _)| *other < key);
                let exists = entries.get(index).is_some_and(|(other, _)| *other == key);
                let old_value = exists.then(|| entries.remove(index).1);
                if let Some(new_value) = std::mem::replace(value, old_value) {
                    entries.insert(index, (key, new_value));
                }
                split_entries(entries).map(|(bound, upper)| (bound, Page::Leaf(upper)))
            }
            Page::Branch(children) => {
                let index = find_child_index(children, &key);
                if let Some(sibling) = self.swap_value(&mut children[index].1, key, value) {
                    self.dirty_page_count += 1;
                    children.insert(index + 1, sibling);
                } else if matches!(&children[index].1, Page::Leaf(entries) if entries.is_empty()) {
                    children.remove(index);
                }
                if children.is_empty() {
                    *page = Page::Leaf(Vec::new());
                    return None;
                }
                split_entries(children).map(|(bound, upper)| (bound, Page::Branch(upper)))
            }
            &mut Page::Evicted(slot) => {
                *page = self.read_page(slot);
                self.cache.get_mut().pop(&slot);
                self.get_file().release_slot(slot);
                self.dirty_page_count += 1;
                self.swap_value(page, key, value)
            }
        }
    }

    /// Evicts the subtree of `page`, except for its last path if `is_last` holds.
    fn evict_pages(&self, page: &mut Page<K, V>, is_last: bool) {
        if let Page::Branch(children) = page {
            for (index, (_, child)) in children.iter_mut().rev().enumerate() {
                self.evict_pages(child, is_last && index == 0);
            }
        }
        if !is_last
            && !matches!(page, Page::Evicted(_))
            && let Some(slot) = self.get_file().write_page(&basalt_types::encoding::encode(page))
        {
            *page = Page::Evicted(slot);
        }
    }
}

pub(crate) struct PagedMap<K, V> {
    root: Page<K, V>,
    pager: Pager<K, V>,
}

impl<K: Copy + Ord + PageValue, V: PageValue> PagedMap<K, V> {
    /// Without `file`, all entries stay in memory.
    pub fn new(file: Option<Arc<ScratchFile>>) -> Self {
        let cache = Mutex::new(LruCache::new(CACHED_PAGE_COUNT));
        Self { root: Page::Leaf(Vec::new()), pager: Pager { file, cache, dirty_page_count: 0 } }
    }

    /// Returns the entry with the smallest key that satisfies the lower bound `start`.
    pub fn find_first(&self, start: Bound<K>) -> Option<(K, V)> {
        self.pager.find_entry(&self.root, start, Direction::Ascending)
    }

    /// Returns the entry with the largest key that satisfies the upper bound `end`.
    pub fn find_last(&self, end: Bound<K>) -> Option<(K, V)> {
        self.pager.find_entry(&self.root, end, Direction::Descending)
    }

    /// Returns the previous value of `key`.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.replace_value(key, Some(value))
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.replace_value(key, None)
    }

    fn replace_value(&mut self, key: K, mut value: Option<V>) -> Option<V> {
        if let Some(sibling) = self.pager.swap_value(&mut self.root, key, &mut value) {
            let old_root = std::mem::replace(&mut self.root, Page::Leaf(Vec::new()));
            self.root = Page::Branch(vec![(key, old_root), sibling]);
        }
        if self.pager.dirty_page_count >= MAX_DIRTY_PAGES && self.pager.file.is_some() {
            self.pager.evict_pages(&mut self.root, true);
            self.pager.dirty_page_count = 0;
        }
        value
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    fn compare_with_model(file: Arc<std::fs::File>) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut map = PagedMap::new(Some(ScratchFile::new(file, "data".into())));
        let mut model = BTreeMap::new();
        for insert_probability in [0.9, 0.5, 0.0, 1.0, 0.1] {
            for value in 0..6000_u32 {
                let [key, bound] = [(); 2].map(|()| random.random_range(0..500_u32));
                if random.random_bool(insert_probability) {
                    assert_eq!(map.insert(key, value), model.insert(key, value));
                } else {
                    assert_eq!(map.remove(key), model.remove(&key));
                }
                let copy_entry = |(key, value): (&u32, &u32)| (*key, *value);
                for bound in [Bound::Included(bound), Bound::Excluded(bound), Bound::Unbounded] {
                    let expected = model.range((bound, Bound::Unbounded)).next();
                    assert_eq!(map.find_first(bound), expected.map(copy_entry));
                    let expected = model.range((Bound::Unbounded, bound)).next_back();
                    assert_eq!(map.find_last(bound), expected.map(copy_entry));
                }
            }
        }
    }

    #[test]
    fn equals_an_ordinary_map_while_it_evicts_pages() {
        let file = Arc::new(tempfile::tempfile().unwrap());
        compare_with_model(file.clone());
        let file_size = file.metadata().unwrap().len();
        assert!((4000..40_000).contains(&file_size), "file_size={file_size}");
    }

    #[test]
    fn keeps_its_entries_if_writes_fail() {
        let file = tempfile::NamedTempFile::new().unwrap();
        compare_with_model(Arc::new(std::fs::File::open(file.path()).unwrap()));
    }
}
