//! The language: rule text in, a checked and stratified [`Plan`] out.

pub mod plan;

pub use plan::Plan;
