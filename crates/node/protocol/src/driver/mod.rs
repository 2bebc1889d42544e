//! The node as a driver sees it: inputs, actions, jobs and the state that all components share.

pub(crate) mod config;
pub(crate) mod context;
pub(crate) mod dispatch;
pub(crate) mod early_messages;
pub(crate) mod event;
pub(crate) mod height_context;
mod height_schedule;
pub(crate) mod interface;
pub(crate) mod job;
mod job_dispatch;
pub(crate) mod node;
pub(crate) mod outbox;
pub(crate) mod timers;
