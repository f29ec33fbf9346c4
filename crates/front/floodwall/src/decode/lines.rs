//! Prints records. The JSON is written by hand: it holds only numbers and addresses, and formatting is
//! most of what `decode` costs.

use std::fmt::Display;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};

use floodwall_flow::{Datagram, Direction};

pub(super) fn json(out: &mut impl Write, datagram: &Datagram) -> io::Result<()> {
    let stream = datagram.header.stream;
    let head =
        format!(r#"{{"exporter":"{}","format":"{}","src":""#, stream.source.ip(), stream.format.name());
    for record in &datagram.records {
        out.write_all(head.as_bytes())?;
        address(out, record.src)?;
        out.write_all(br#"","dst":""#)?;
        address(out, record.dst)?;
        number(out, r#"","protocol":"#, record.protocol)?;
        number(out, r#","src_port":"#, record.src_port)?;
        number(out, r#","dst_port":"#, record.dst_port)?;
        number(out, r#","packets":"#, record.packets)?;
        number(out, r#","bytes":"#, record.bytes)?;
        match record.sampling_rate {
            Some(rate) => number(out, r#","sampling_rate":"#, rate.get())?,
            None => out.write_all(br#","sampling_rate":null"#)?,
        }
        number(out, r#","tcp_flags":"#, record.tcp_flags)?;
        number(out, r#","input":"#, record.input)?;
        number(out, r#","output":"#, record.output)?;
        out.write_all(match record.direction {
            Direction::Ingress => b",\"direction\":\"ingress\"}\n",
            Direction::Egress => b",\"direction\":\"egress\"}\n",
            Direction::Unknown => b",\"direction\":null}\n",
        })?;
    }
    Ok(())
}

pub(super) fn table(out: &mut impl Write, datagram: &Datagram, first: bool) -> io::Result<()> {
    let mut row = |[exporter, src, dst, protocol, packets, bytes, rate]: [&dyn Display; 7]| {
        writeln!(out, "{exporter:<15} {src:<28} {dst:<28} {protocol:>5} {packets:>9} {bytes:>12} {rate:>8}")
    };
    if first && !datagram.records.is_empty() {
        row([&"EXPORTER", &"SOURCE", &"DESTINATION", &"PROTO", &"PACKETS", &"BYTES", &"SAMPLING"])?;
    }
    for record in &datagram.records {
        row([
            &datagram.header.stream.source.ip(),
            &SocketAddr::new(record.src, record.src_port),
            &SocketAddr::new(record.dst, record.dst_port),
            &record.protocol,
            &record.packets,
            &record.bytes,
            &record.sampling_rate.map_or("unknown".to_owned(), |rate| format!("1:{rate}")),
        ])?;
    }
    Ok(())
}

fn number(out: &mut impl Write, before: &str, value: impl itoa::Integer) -> io::Result<()> {
    out.write_all(before.as_bytes())?;
    out.write_all(itoa::Buffer::new().format(value).as_bytes())
}

fn address(out: &mut impl Write, address: IpAddr) -> io::Result<()> {
    match address {
        IpAddr::V4(address) => ["", ".", ".", "."]
            .into_iter()
            .zip(address.octets())
            .try_for_each(|(dot, octet)| number(out, dot, octet)),
        IpAddr::V6(address) => write!(out, "{address}"),
    }
}
