//! The query evaluator's rules, each as a story, and then all of them at once against a model.

mod chunks;
mod cursors;
mod cuts;
mod disk;
mod fake_gateway;
mod forks;
mod harness;
mod isolation;
mod random;
mod reads;
mod registry;
mod restarts;
mod standby;
