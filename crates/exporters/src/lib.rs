//! What a collector knows of its routers.
#![allow(dead_code)]

mod settings;

pub use settings::{Router, Settings, SettingsError};
