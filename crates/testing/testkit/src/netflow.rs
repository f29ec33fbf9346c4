//! The least that a test needs to play a router.

/// One record stands for this many packets on the wire.
const SAMPLING_RATE: u32 = 1000;

/// This machine's clock, in Unix milliseconds.
pub fn unix_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// A NetFlow v5 datagram, sampled 1:1000, of UDP flows that end at `uptime`: source, destination, packets.
pub fn v5_datagram(sequence: u32, uptime: u32, records: &[(u32, u32, u32)]) -> Vec<u8> {
    let mut words = vec![5 << 16 | records.len() as u32, uptime, 0, 0, sequence, SAMPLING_RATE];
    for &(src, dst, packets) in records {
        words.extend([src, dst, 0, 1 << 16 | 2, packets, packets * 100]);
        words.extend([uptime, uptime, 4000 << 16 | 80, 17 << 8, 0, 0]);
    }
    words.into_iter().flat_map(u32::to_be_bytes).collect()
}
