//! A cache that is bounded by the decoded size of its values.

use std::{hash::Hash, num::NonZeroUsize};

use lru::LruCache;

/// Evicts the least recently used values. It keeps the newest one, whatever its size.
pub(crate) struct SizedCache<K, V> {
    entries: LruCache<K, (V, usize)>,
    max_count: usize,
    byte_count: usize,
    max_bytes: usize,
}

impl<K: Eq + Hash, V: Clone> SizedCache<K, V> {
    pub fn new(max_count: NonZeroUsize, max_bytes: usize) -> Self {
        Self {
            entries: LruCache::unbounded(),
            max_count: max_count.get(),
            byte_count: 0,
            max_bytes,
        }
    }

    pub fn find_value(&mut self, key: &K) -> Option<V> {
        self.entries.get(key).map(|(value, _)| value.clone())
    }

    /// Iterates over the keys, from the most recently used.
    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }

    /// Returns the evicted values, so that the caller can free them after it has released its lock.
    pub fn insert_value(&mut self, key: K, value: V, byte_count: usize) -> Vec<V> {
        let mut evicted = Vec::from_iter(self.remove_value(&key));
        self.byte_count += byte_count;
        while (self.byte_count > self.max_bytes || self.entries.len() >= self.max_count)
            && let Some((_, (value, byte_count))) = self.entries.pop_lru()
        {
            self.byte_count -= byte_count;
            evicted.push(value);
        }
        self.entries.put(key, (value, byte_count));
        evicted
    }

    pub fn remove_value(&mut self, key: &K) -> Option<V> {
        let (value, byte_count) = self.entries.pop(key)?;
        self.byte_count -= byte_count;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_by_size_and_by_count_and_keeps_the_newest_value() {
        let mut cache = SizedCache::new(NonZeroUsize::new(3).unwrap(), 10);
        let mut insert_key = |key: u8, byte_count| cache.insert_value(key, key, byte_count);
        assert!(insert_key(1, 5).is_empty() && insert_key(2, 5).is_empty());
        assert_eq!(insert_key(3, 1), [1]);
        assert_eq!([insert_key(4, 1), insert_key(4, 2)], [vec![], vec![4]]);
        assert_eq!(insert_key(5, 1), [2]);
        assert_eq!(insert_key(6, 11), [3, 4, 5]);
        assert_eq!(cache.find_value(&6), Some(6));
    }
}
