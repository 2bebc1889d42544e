//! The list of a shard's sealed segments, in bounded memory.
//!
//! A segment's file is named after its first height, and its header has the last one. Consecutive
//! segments can therefore be found from the first of them, and memory holds them as one span.

use std::ops::RangeInclusive;
use std::{io, sync::Arc};

use basalt_types::encoding::build_invalid_data;
use basalt_types::{Hash, Height};

use super::directory::Directory;
use super::payments::CreationTimes;
use super::segment::SealedSegment;

/// Beyond this many spans, adjacent ones are merged. A search then reads the headers of up to about
/// `2 / MAX_SPAN_COUNT` of all segments.
pub(super) const MAX_SPAN_COUNT: usize = if cfg!(test) { 8 } else { 1024 };

/// Consecutive sealed segments.
#[derive(Clone)]
pub(super) struct Span {
    pub heights: RangeInclusive<Height>,
    /// `None` without payment ids.
    pub creation_times: Option<CreationTimes>,
    /// The highest `expiry_height` of any transaction, or 0 without one.
    pub max_expiry_height: Height,
    segment_count: u64,
    /// The only segment, while status requests for it are frequent.
    cached: Option<Arc<SealedSegment>>,
}

/// The segment that starts at `first_height` cannot be read.
pub(super) struct ReadError {
    pub first_height: Height,
    pub cause: io::Error,
}

impl Span {
    pub fn new(segment: &SealedSegment) -> Self {
        Self {
            heights: segment.header.get_heights(),
            creation_times: segment.payments.map(|summary| summary.creation_times),
            max_expiry_height: Height(segment.header.max_expiry_height),
            segment_count: 1,
            cached: None,
        }
    }

    pub fn new_cached(segment: SealedSegment) -> Self {
        let span = Self::new(&segment);
        Self { cached: Some(Arc::new(segment)), ..span }
    }

    /// Returns whether a search for transactions reads no file.
    pub fn is_cached(&self) -> bool {
        self.cached.is_some()
    }

    /// Calls `visit` with each segment in ascending order, until it returns false. Reads files.
    pub fn visit_segments(
        &self,
        directory: &Directory,
        chain_id: &Hash,
        mut visit: impl FnMut(&SealedSegment) -> io::Result<bool>,
    ) -> Result<(), ReadError> {
        let mut first_height = *self.heights.start();
        loop {
            let build_error = move |cause| ReadError { first_height, cause };
            let segment = match &self.cached {
                Some(segment) => segment.clone(),
                None => SealedSegment::open(directory, first_height, chain_id)
                    .map_err(build_error)?
                    .into(),
            };
            let last_height = *segment.header.get_heights().end();
            if last_height > *self.heights.end() {
                let detail = format!("last_height {last_height} is outside {:?}", self.heights);
                return Err(build_error(build_invalid_data(detail)));
            }
            if !visit(&segment).map_err(build_error)? || last_height == *self.heights.end() {
                return Ok(());
            }
            first_height = last_height.next();
        }
    }
}

/// Disjoint spans in ascending order.
#[derive(Default)]
pub(super) struct SpanList(Vec<Span>);

impl SpanList {
    pub fn as_slice(&self) -> &[Span] {
        &self.0
    }

    fn find_overlapping_indexes(&self, heights: &RangeInclusive<Height>) -> std::ops::Range<usize> {
        let start = self.0.partition_point(|span| span.heights.end() < heights.start());
        start..self.0.partition_point(|span| span.heights.start() <= heights.end()).max(start)
    }

    pub fn find_overlapping(&self, heights: &RangeInclusive<Height>) -> &[Span] {
        &self.0[self.find_overlapping_indexes(heights)]
    }

    /// Adds `span` and returns true, unless it overlaps another.
    pub fn insert(&mut self, span: Span) -> bool {
        let indexes = self.find_overlapping_indexes(&span.heights);
        if indexes.is_empty() {
            self.0.insert(indexes.start, span);
            while self.0.len() > MAX_SPAN_COUNT && self.merge_smallest_pair().is_some() {}
        }
        indexes.is_empty()
    }

    fn merge_smallest_pair(&mut self) -> Option<()> {
        let pairs = self.0.windows(2).enumerate().filter(|(_, pair)| {
            pair[0].heights.end().next() == *pair[1].heights.start()
                && pair.iter().all(|span| span.cached.is_none())
        });
        let (index, _) =
            pairs.min_by_key(|(_, pair)| pair[0].segment_count + pair[1].segment_count)?;
        let higher = self.0.remove(index + 1);
        let lower = &mut self.0[index];
        lower.heights = *lower.heights.start()..=*higher.heights.end();
        lower.max_expiry_height = lower.max_expiry_height.max(higher.max_expiry_height);
        lower.segment_count += higher.segment_count;
        lower.creation_times = lower
            .creation_times
            .into_iter()
            .chain(higher.creation_times)
            .reduce(CreationTimes::merge);
        Some(())
    }

    /// Removes the span that contains `height`, and returns its heights.
    pub fn remove_containing(&mut self, height: Height) -> Option<RangeInclusive<Height>> {
        let indexes = self.find_overlapping_indexes(&(height..=height));
        self.0.drain(indexes).next().map(|span| span.heights)
    }

    /// Removes the spans that end below `height`, and returns the last height of the last one.
    pub fn remove_below(&mut self, height: Height) -> Option<Height> {
        let count = self.0.partition_point(|span| *span.heights.end() < height);
        self.0.drain(..count).next_back().map(|span| *span.heights.end())
    }

    /// Takes the cached segments that end below `height`.
    pub fn evict_below(&mut self, height: Height) -> Vec<Arc<SealedSegment>> {
        let spans = self.0.iter_mut().take_while(|span| *span.heights.end() < height);
        spans.filter_map(|span| span.cached.take()).collect()
    }
}
