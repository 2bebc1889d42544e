//! The real-time order of the heights in replies.

use rustc_hash::FxHashMap;

use crate::{Report, report::require, values::Height};

/// The earlier replies that an answer must not be older than.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// The request has an exact height or a `min_height`, which is its only lower bound.
    Request,
    /// A call of the SDK: replies to the same client.
    Client,
    /// A request without `min_height`: replies to all clients.
    Network,
}

pub struct TimedAnswer {
    pub request_id: u64,
    pub request_time_us: u64,
    pub reply_time_us: u64,
    pub height: Height,
    pub client_index: u32,
    pub scope: Scope,
}

/// The times at which the greatest height seen increased, in ascending order.
#[derive(Default)]
struct HeightTimeline(Vec<(u64, Height)>);

impl HeightTimeline {
    fn add_answer(&mut self, answer: &TimedAnswer) {
        if self.0.last().is_none_or(|&(_, height)| height < answer.height) {
            self.0.push((answer.reply_time_us, answer.height));
        }
    }

    fn get_height_before(&self, time_us: u64) -> Height {
        let count = self.0.partition_point(|&(reply_time_us, _)| reply_time_us < time_us);
        self.0[..count].last().map_or(0, |&(_, height)| height)
    }
}

pub fn check_order(answers: &mut [TimedAnswer], clock_skew_us: u64, report: &Report) {
    answers.sort_unstable_by_key(|answer| answer.reply_time_us);
    let mut network_timeline = HeightTimeline::default();
    let mut client_timelines = FxHashMap::<u32, HeightTimeline>::default();
    for answer in answers.iter() {
        let TimedAnswer { request_id, request_time_us, height, .. } = *answer;
        let client_timeline = client_timelines.entry(answer.client_index).or_default();
        let seen_height = match answer.scope {
            Scope::Request => 0,
            Scope::Client => client_timeline.get_height_before(request_time_us),
            Scope::Network => {
                network_timeline.get_height_before(request_time_us.saturating_sub(clock_skew_us))
            }
        };
        require!(
            report,
            P5,
            height >= seen_height,
            "request {request_id} at time_us {request_time_us} was answered at height {height}, after a reply at height {seen_height}"
        );
        client_timeline.add_answer(answer);
        network_timeline.add_answer(answer);
    }
    let [bounded_count, unbounded_count, sdk_count] =
        [Scope::Request, Scope::Network, Scope::Client]
            .map(|scope| answers.iter().filter(|answer| answer.scope == scope).count());
    report.add_coverage(format!(
        "height order: {bounded_count} answers with a height bound, {unbounded_count} without, {sdk_count} through the SDK"
    ));
}
