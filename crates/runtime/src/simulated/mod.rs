//! Deterministic simulation, as in FoundationDB (Zhou et al., 2021): links, clocks, disks and threads, all in one thread and
//! all decided by a seed.
//!
//! It does whatever the contracts of [`Io`](crate::Io) and [`Disk`](crate::Disk) allow, so a role that works here
//! relies on nothing else. Time passes only between steps, and jumps to whatever happens next, so waiting is free.
//!
//! ```
//! # use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Role, Service, simulated::World};
//! # #[derive(Default)]
//! # struct Listener { heard: usize }
//! # impl Role for Listener {
//! #     fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> { self.heard += 1; Ok(()) }
//! #     fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> { Ok(Instant::NEVER) }
//! # }
//! let mut world = World::new(7);
//! let [a, b] = ["a", "b"].map(|name| world.add(name, |_io| Ok(Listener::default())));
//! world.with(a, |_: &mut Listener, io| {
//!     let link = io.connect(b, Service::Log);
//!     io.send(link, &"hello");
//! });
//! world.run_until(|world| world.role::<Listener>(b).heard == 1);
//! ```
//!
//! The same seed and the same calls give the same run, which [`World::digest`] shows.

mod disk;
mod faults;
mod links;
mod machine;
mod scheduler;
#[cfg(test)]
mod tests;
mod world;

pub use disk::{Image, SimulatedDisk, Snapshot};
pub use scheduler::Latencies;
pub use world::World;
