//! Where a tenant's engine is.
//!
//! ```text
//!   Idle ──start──▶ Running ──pause──▶ Paused
//!     ▲──────end──────┘  ▲─────resume────┘
//! ```

use std::mem::replace;

use cutwater_tenant::Tenant as Engine;

use super::task::Task;

pub(super) enum State {
    /// It has its engine, at the tenant's cut.
    Idle(Box<Engine>),
    /// A task has that, inline or in the pool.
    Running,
    /// Its task is between two turns.
    Paused(Box<Task>),
}

impl State {
    pub(super) fn start(&mut self) -> Box<Engine> {
        let State::Idle(engine) = replace(self, State::Running) else { panic!("a tenant has one task at a time") };
        engine
    }

    pub(super) fn pause(&mut self, task: Task) {
        assert!(matches!(self, State::Running) && task.is_paused, "only a running task pauses");
        *self = State::Paused(Box::new(task));
    }

    pub(super) fn resume(&mut self) -> Box<Task> {
        let State::Paused(task) = replace(self, State::Running) else { panic!("only a paused task resumes") };
        task
    }

    pub(super) fn end(&mut self, engine: Box<Engine>) {
        assert!(matches!(self, State::Running), "only a running task ends");
        assert!(engine.is_between_commits(), "a task finishes every commit that it begins");
        *self = State::Idle(engine);
    }
}
