//! A loopback proxy that adds the checksums which librdkafka's mock broker omits from its transaction markers.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

/// The size of a record batch that holds one marker.
const MARKER_BYTES: usize = 78;
/// The offset of a batch's CRC-32C, which covers all bytes after it.
const CHECKSUM_START: usize = 17;
const CHECKSUM_END: usize = 21;

/// Forwards each connection to `broker_address`, and returns the proxy's port.
pub(super) fn start_checksum_proxy(broker_address: String) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, broker) = (listener.accept()?.0, TcpStream::connect(&broker_address)?);
            let (mut requests, mut request_sink) = (client.try_clone()?, broker.try_clone()?);
            thread::spawn(move || {
                io::copy(&mut requests, &mut request_sink).and(request_sink.shutdown(Shutdown::Both))
            });
            thread::spawn(move || forward_responses(&broker, &client).and(client.shutdown(Shutdown::Both)));
        }
    });
    port
}

fn forward_responses(mut broker: &TcpStream, mut client: &TcpStream) -> io::Result<()> {
    loop {
        let mut length = [0; 4];
        broker.read_exact(&mut length)?;
        let mut response = vec![0; u32::from_be_bytes(length) as usize];
        broker.read_exact(&mut response)?;
        add_marker_checksums(&mut response);
        client.write_all(&[&length, &response[..]].concat())?;
    }
}

fn add_marker_checksums(response: &mut [u8]) {
    for end in MARKER_BYTES..=response.len() {
        let batch = &mut response[end - MARKER_BYTES..end];
        // After the base offset: the length 66, a leader epoch, version 2, checksum 0 and the attributes of a marker.
        if let [0, 0, 0, 66, _, _, _, _, 2, 0, 0, 0, 0, 0, 0x30, ..] = batch[8..] {
            let checksum = crc32c::crc32c(&batch[CHECKSUM_END..]);
            batch[CHECKSUM_START..CHECKSUM_END].copy_from_slice(&checksum.to_be_bytes());
        }
    }
}
