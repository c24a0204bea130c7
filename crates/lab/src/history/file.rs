//! The history file: a header, then records in postcard encoding, each behind its length.

use std::io::{self, BufRead, Write};

use super::Record;

/// The start of every history file. The digit is the format version.
const HEADER: &[u8; 19] = b"nestgate history 2\n";
/// The longest encoded record that a reader accepts.
const MAX_RECORD_BYTES: usize = 64 << 20;

/// Writes a history to a file or a pipe.
#[derive(Debug)]
pub struct HistoryWriter<W> {
    output: W,
    buffer: Vec<u8>,
}

impl<W: Write> HistoryWriter<W> {
    /// Writes the header to `output`, which should be buffered.
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(HEADER)?;
        Ok(Self { output, buffer: Vec::new() })
    }

    /// Appends `record`.
    pub fn write_record(&mut self, record: &Record) -> io::Result<()> {
        self.buffer.clear();
        postcard::to_extend(record, &mut self.buffer).map_err(io::Error::other)?;
        self.output.write_all(&(self.buffer.len() as u32).to_le_bytes())?;
        self.output.write_all(&self.buffer)
    }

    /// Flushes the output and returns it.
    pub fn finish(mut self) -> io::Result<W> {
        self.output.flush()?;
        Ok(self.output)
    }
}

/// Iterates over the records that a [`HistoryWriter`] wrote.
#[derive(Debug)]
pub struct HistoryReader<R> {
    input: R,
    buffer: Vec<u8>,
}

impl<R: BufRead> HistoryReader<R> {
    /// Reads and checks the header of `input`.
    pub fn new(mut input: R) -> io::Result<Self> {
        let mut header = [0; HEADER.len()];
        input.read_exact(&mut header)?;
        if &header != HEADER {
            return Err(io::Error::other("the file is not a nestgate history of version 2"));
        }
        Ok(Self { input, buffer: Vec::new() })
    }

    fn read_record(&mut self) -> io::Result<Option<Record>> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut prefix = [0; 4];
        self.input.read_exact(&mut prefix)?;
        let length = u32::from_le_bytes(prefix) as usize;
        if length > MAX_RECORD_BYTES {
            return Err(io::Error::other(format!(
                "a history record has {length} bytes; the limit is {MAX_RECORD_BYTES}"
            )));
        }
        self.buffer.resize(length, 0);
        self.input.read_exact(&mut self.buffer)?;
        postcard::from_bytes(&self.buffer).map(Some).map_err(io::Error::other)
    }
}

impl<R: BufRead> Iterator for HistoryReader<R> {
    type Item = io::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().transpose()
    }
}
