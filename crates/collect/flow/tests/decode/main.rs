//! The decoder on datagrams built here, one kind of exporter fault at a time.

mod announcements;
mod build;
mod fields;
mod frames;
mod garbage;
mod netflow_v5;
mod oracles;
mod rates;
mod sflow;
mod templates;
