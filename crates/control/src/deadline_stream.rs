//! A time limit for a whole exchange, however slowly its bytes arrive.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// A stream whose reads and writes fail after `deadline`.
pub struct DeadlineStream {
    /// The connection.
    pub stream: TcpStream,
    /// The end of the present exchange.
    pub deadline: Instant,
}

impl DeadlineStream {
    fn get_timeout(&self) -> io::Result<Duration> {
        Ok(self.deadline.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut)?)
    }
}

impl Read for DeadlineStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(Some(self.get_timeout()?))?;
        self.stream.read(buffer)
    }
}

impl Write for DeadlineStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream.set_write_timeout(Some(self.get_timeout()?))?;
        self.stream.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
