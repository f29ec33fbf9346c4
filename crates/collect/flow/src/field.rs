//! The information elements that are read, and where they lie in a record.

/// Element IDs from the IANA IPFIX registry. NetFlow v9 shares them.
pub(crate) mod id {
    pub(crate) const BYTES: u16 = 1;
    pub(crate) const PACKETS: u16 = 2;
    pub(crate) const PROTOCOL: u16 = 4;
    pub(crate) const TOS: u16 = 5;
    pub(crate) const TCP_FLAGS: u16 = 6;
    pub(crate) const SRC_PORT: u16 = 7;
    pub(crate) const SRC_V4: u16 = 8;
    pub(crate) const INPUT: u16 = 10;
    pub(crate) const DST_PORT: u16 = 11;
    pub(crate) const DST_V4: u16 = 12;
    pub(crate) const OUTPUT: u16 = 14;
    pub(crate) const END_UPTIME: u16 = 21;
    pub(crate) const START_UPTIME: u16 = 22;
    pub(crate) const OUT_BYTES: u16 = 23;
    pub(crate) const OUT_PACKETS: u16 = 24;
    pub(crate) const SRC_V6: u16 = 27;
    pub(crate) const DST_V6: u16 = 28;
    pub(crate) const ICMP_TYPE: u16 = 32;
    pub(crate) const SAMPLING_INTERVAL: u16 = 34;
    pub(crate) const ACTIVE_TIMEOUT: u16 = 36;
    pub(crate) const IDLE_TIMEOUT: u16 = 37;
    pub(crate) const SAMPLER: u16 = 48;
    pub(crate) const SAMPLER_INTERVAL: u16 = 50;
    pub(crate) const SRC_MAC: u16 = 56;
    pub(crate) const VLAN: u16 = 58;
    pub(crate) const IP_VERSION: u16 = 60;
    pub(crate) const DIRECTION: u16 = 61;
    pub(crate) const DST_MAC: u16 = 80;
    pub(crate) const TOTAL_BYTES: u16 = 85;
    pub(crate) const TOTAL_PACKETS: u16 = 86;
    pub(crate) const FRAGMENT_OFFSET: u16 = 88;
    pub(crate) const LAYER2_SECTION: u16 = 104;
    pub(crate) const END_REASON: u16 = 136;
    pub(crate) const OBSERVATION_POINT: u16 = 138;
    pub(crate) const ICMP_TYPE_V6: u16 = 139;
    pub(crate) const LINE_CARD: u16 = 141;
    pub(crate) const PORT: u16 = 142;
    pub(crate) const METERING_PROCESS: u16 = 143;
    pub(crate) const TEMPLATE: u16 = 145;
    pub(crate) const DOMAIN: u16 = 149;
    pub(crate) const START_SECONDS: u16 = 150;
    pub(crate) const END_SECONDS: u16 = 151;
    pub(crate) const START_MILLISECONDS: u16 = 152;
    pub(crate) const END_MILLISECONDS: u16 = 153;
    pub(crate) const START_MICROSECONDS: u16 = 154;
    pub(crate) const END_MICROSECONDS: u16 = 155;
    pub(crate) const START_NANOSECONDS: u16 = 156;
    pub(crate) const END_NANOSECONDS: u16 = 157;
    pub(crate) const START_BEFORE_EXPORT: u16 = 158;
    pub(crate) const END_BEFORE_EXPORT: u16 = 159;
    pub(crate) const BOOT_TIME: u16 = 160;
    pub(crate) const DURATION_MILLISECONDS: u16 = 161;
    pub(crate) const DURATION_MICROSECONDS: u16 = 162;
    pub(crate) const UDP_SRC_PORT: u16 = 180;
    pub(crate) const UDP_DST_PORT: u16 = 181;
    pub(crate) const TCP_SRC_PORT: u16 = 182;
    pub(crate) const TCP_DST_PORT: u16 = 183;
    pub(crate) const TOTAL_LENGTH_V4: u16 = 190;
    pub(crate) const DSCP: u16 = 195;
    pub(crate) const TOTAL_LENGTH: u16 = 224;
    pub(crate) const NAT_EVENT: u16 = 230;
    pub(crate) const INITIATOR_BYTES: u16 = 231;
    pub(crate) const FIREWALL_EVENT: u16 = 233;
    pub(crate) const DOT1Q_VLAN: u16 = 243;
    pub(crate) const PHYSICAL_INPUT: u16 = 252;
    pub(crate) const INITIATOR_PACKETS: u16 = 298;
    pub(crate) const SELECTION_SEQUENCE: u16 = 301;
    pub(crate) const SELECTOR: u16 = 302;
    pub(crate) const SELECTOR_ALGORITHM: u16 = 304;
    pub(crate) const PACKET_INTERVAL: u16 = 305;
    pub(crate) const PACKET_SPACE: u16 = 306;
    pub(crate) const TIME_INTERVAL: u16 = 307;
    pub(crate) const TIME_SPACE: u16 = 308;
    pub(crate) const SAMPLE_SIZE: u16 = 309;
    pub(crate) const POPULATION: u16 = 310;
    pub(crate) const PROBABILITY: u16 = 311;
    pub(crate) const FRAME_SIZE: u16 = 312;
    pub(crate) const IP_SECTION: u16 = 313;
    pub(crate) const FRAME_SECTION: u16 = 315;
    pub(crate) const MPLS_PAYLOAD_SECTION: u16 = 317;
    pub(crate) const OBSERVED_SECONDS: u16 = 322;
    pub(crate) const OBSERVED_MILLISECONDS: u16 = 323;
    pub(crate) const OBSERVED_MICROSECONDS: u16 = 324;
    pub(crate) const OBSERVED_NANOSECONDS: u16 = 325;
    pub(crate) const LAYER2_BYTES: u16 = 352;
    pub(crate) const FLOW_SELECTOR_ALGORITHM: u16 = 390;
    pub(crate) const SECTION_OFFSET: u16 = 409;
    /// What Cisco's firewalls sent in v9 before field 233 existed.
    pub(crate) const OLD_FIREWALL_EVENT: u16 = 40_005;
    /// The other way of a two-way flow (RFC 5103). They keep their enterprise bit.
    pub(crate) const REVERSE: u16 = 0x8000;
    pub(crate) const REVERSE_BYTES: u16 = REVERSE | BYTES;
    pub(crate) const REVERSE_PACKETS: u16 = REVERSE | PACKETS;
    pub(crate) const REVERSE_TCP_FLAGS: u16 = REVERSE | TCP_FLAGS;
    /// Reserved in the registry. It stands here for every enterprise field and v9 scope that is not read.
    pub(crate) const IGNORED: u16 = 0;
}

/// An unsigned number of one to eight bytes in a record. An absent one has no bytes and reads as zero.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Number {
    /// Where it ends in a record, which is where the eight bytes that end with it start in a [`Row`].
    end: u16,
    len: u8,
    /// Leaves its value of those eight bytes.
    mask: u64,
}

impl Number {
    pub(crate) fn is_present(self) -> bool {
        self.len > 0
    }

    /// This field if the template has it, else the other.
    pub(crate) fn or(self, other: Self) -> Self {
        if self.is_present() { self } else { other }
    }

    /// One load serves every width, and needs no check of its bounds.
    #[inline(always)]
    pub(crate) fn read(&self, record: &Row) -> u64 {
        u64::from_be_bytes(*record[self.end.into()..].first_chunk().expect("a row has room for any offset"))
            & self.mask
    }

    #[inline]
    pub(crate) fn get(&self, record: &Row) -> Option<u64> {
        self.is_present().then(|| self.read(record))
    }

    /// Reads a float of four or eight bytes.
    pub(crate) fn get_float(self, record: &Row) -> Option<f64> {
        match self.len {
            4 => Some(f32::from_bits(self.read(record) as u32).into()),
            8 => Some(f64::from_bits(self.read(record))),
            _ => None,
        }
    }
}

/// Eight bytes of anything, a record's fixed fields, and whatever follows them for as far as any offset can reach.
pub(crate) type Row = [u8; LEAD + (1 << 16) + 16];
const LEAD: usize = 8;

#[inline(always)]
pub(crate) fn bytes_at<const N: usize>(record: &Row, offset: u16) -> [u8; N] {
    *record[LEAD + usize::from(offset)..]
        .first_chunk()
        .expect("a row has room for the longest field at any offset")
}

/// Room to lay out the records of a set. Only the start of it is ever touched.
#[derive(Debug, Default)]
pub(crate) struct Scratch {
    bytes: Vec<u8>,
    len: usize,
}

impl Scratch {
    #[inline]
    pub(crate) fn clear(&mut self) {
        if self.bytes.is_empty() {
            self.bytes = vec![0; 2 * size_of::<Row>()];
        }
        self.len = LEAD;
    }

    /// A set's length has 16 bits, so its records always fit.
    #[inline]
    pub(crate) fn push(&mut self, bytes: &[u8]) {
        self.bytes[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }
}

/// The records of a data set, with their fixed fields in rows of one length.
pub(crate) struct Rows<'a> {
    bytes: &'a [u8],
    row_len: u16,
    count: usize,
    /// Each record's sampled packet, if the template has one.
    sections: Vec<&'a [u8]>,
}

impl<'a> Rows<'a> {
    pub(crate) fn new(scratch: &'a Scratch, row_len: usize, count: usize, sections: Vec<&'a [u8]>) -> Self {
        // A longer row fits in no set, so there is none of it.
        Self { bytes: &scratch.bytes, row_len: row_len as u16, count, sections }
    }

    pub(crate) fn len(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub(crate) fn iter(&self) -> impl Iterator<Item = &'a Row> + use<'a> {
        let row_len = self.row_len;
        let mut rest = self.bytes;
        (0..self.count).map(move |_| {
            let row = rest.first_chunk().expect("the scratch has room for two rows");
            rest = &rest[row_len.into()..];
            row
        })
    }

    pub(crate) fn sections(&self) -> &[&'a [u8]] {
        &self.sections
    }
}

/// A template's fields of fixed length, each at its offset in a record without the others.
///
/// Of a repeated field the first counts, which in a tunnel's record is the outer header's.
pub(crate) struct Offsets(pub(crate) Vec<Placed>);

#[derive(Clone, Copy)]
pub(crate) struct Placed {
    pub(crate) id: u16,
    pub(crate) offset: u16,
    pub(crate) len: u16,
}

impl Offsets {
    pub(crate) fn number(&self, id: u16) -> Number {
        self.numbers(id).next().unwrap_or_default()
    }

    /// Each of a repeated field.
    pub(crate) fn numbers(&self, id: u16) -> impl Iterator<Item = Number> {
        self.0.iter().filter(move |field| field.id == id && (1..=8).contains(&field.len)).map(|field| {
            let len = field.len as u8;
            Number { end: field.offset + field.len, len, mask: u64::MAX >> (64 - 8 * len) }
        })
    }

    /// The two numbers in a field of sixteen bytes.
    pub(crate) fn halves(&self, id: u16) -> Option<[Number; 2]> {
        self.exact(id, 16)
            .map(|offset| [8, 16].map(|end| Number { end: offset + end, len: 8, mask: u64::MAX }))
    }

    /// The offset of a field that must have exactly this length.
    pub(crate) fn exact(&self, id: u16, len: u16) -> Option<u16> {
        self.0.iter().find(|field| field.id == id && field.len == len).map(|field| field.offset)
    }
}
