//! A datagram that waits for its router's clock.
//!
//! A second of them is the most memory that a collector ever needs at once, so their records are packed into a third
//! of their size.

use floodwall_flow::{Datagram, FlowTimes, Record};

use crate::span::Ms;

pub(super) struct Parked {
    /// Without its records.
    shell: Datagram,
    packed: Box<[u8]>,
    pub(super) arrived: Ms,
}

impl Parked {
    pub(super) fn new(datagram: &Datagram, arrived: Ms) -> Self {
        let mut shell = datagram.clone();
        let mut records = std::mem::take(&mut shell.records);
        shell.sample_sources = Vec::new();
        move_times(&mut records, &shell, -1);
        let room = Vec::with_capacity(size_of_val(&records[..]));
        let packed = postcard::to_extend(&records, room).expect("a record has only plain fields");
        Self { shell, packed: packed[..].into(), arrived }
    }

    pub(super) fn unpack(self) -> (Datagram, Ms) {
        let mut records: Vec<Record> = postcard::from_bytes(&self.packed).expect("they were packed here");
        move_times(&mut records, &self.shell, 1);
        (Datagram { records, ..self.shell }, self.arrived)
    }
}

/// Times of day are short to write as distances from the header's.
fn move_times(records: &mut [Record], datagram: &Datagram, sign: i64) {
    let by = datagram.header.unix_ms.unwrap_or(0).wrapping_mul(sign);
    for record in records {
        if let FlowTimes::Unix { start_ms, end_ms } = &mut record.times {
            (*start_ms, *end_ms) = (start_ms.wrapping_add(by), end_ms.wrapping_add(by));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    #[test]
    fn an_ordinary_record_takes_a_third_of_its_size_and_any_comes_back_as_it_was() {
        let (mut datagram, now) = (Datagram::default(), 1_800_000_000_000);
        let times = FlowTimes::Unix { start_ms: now - 900, end_ms: now + 300 };
        let ordinary =
            Record { times, packets: 1, bytes: 1_500, src_port: 50_000, dst_port: 443, ..Record::default() };
        (datagram.header.unix_ms, datagram.records) = (Some(now), vec![ordinary; 30]);
        assert!(Parked::new(&datagram, 0).packed.len() * 3 <= size_of_val(&datagram.records[..]));

        let times = FlowTimes::Unix { start_ms: i64::MIN, end_ms: i64::MAX };
        datagram.records.push(Record { times, bytes: u64::MAX, dst: Ipv6Addr::LOCALHOST.into(), ..ordinary });
        assert_eq!(Parked::new(&datagram, 7).unpack(), (datagram, 7));
    }
}
