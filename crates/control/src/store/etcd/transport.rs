//! The client's connections in a gateway that intercepts. `ureq` cannot mark the sockets that it opens.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use socket2::Type;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, RustlsConnector, Transport,
};
use ureq::{Agent, Error};

use super::RESPONSE_TIMEOUT;
use crate::bypass::{create_socket, is_bypass_enabled};
use crate::resolver::query_past_rules;

pub(super) fn create_agent(config: Config) -> Agent {
    if !is_bypass_enabled() {
        return config.into();
    }
    Agent::with_parts(config, ExemptConnector.chain(RustlsConnector::default()), ExemptResolver)
}

#[derive(Debug)]
struct ExemptResolver;

impl Resolver for ExemptResolver {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        DefaultResolver::default().resolve(uri, config, timeout).or_else(|error| {
            let mut addresses = self.empty();
            for ip in uri.host().and_then(query_past_rules).ok_or(error)? {
                // The list has a fixed capacity.
                _ = addresses.try_push(SocketAddr::new(ip, uri.port_u16().unwrap_or(443)));
            }
            Ok(addresses)
        })
    }
}

#[derive(Debug)]
struct ExemptConnector;

impl Connector for ExemptConnector {
    type Out = ExemptTransport;

    fn connect(
        &self,
        details: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<Self::Out>, Error> {
        let timeout = details.timeout.not_zero().map_or(RESPONSE_TIMEOUT, |timeout| *timeout);
        let connect_stream = |address: &SocketAddr| {
            let socket = create_socket(*address, Type::STREAM)?;
            socket.connect_timeout(&(*address).into(), timeout / details.addrs.len() as u32)?;
            socket.set_tcp_nodelay(true).map(|()| TcpStream::from(socket))
        };
        let no_address = Err(ErrorKind::AddrNotAvailable.into());
        let stream = (details.addrs.iter())
            .fold(no_address, |result, address| result.or_else(|_| connect_stream(address)))
            .map_err(|error| convert_error(error, details.timeout))?;
        let config = details.config;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(ExemptTransport { stream, buffers }))
    }
}

#[derive(Debug)]
struct ExemptTransport {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Transport for ExemptTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.set_write_timeout(get_socket_timeout(timeout.for_write())?)?;
        let result = self.stream.write_all(&self.buffers.output()[..amount]);
        result.map_err(|error| convert_error(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.set_read_timeout(get_socket_timeout(timeout.for_read())?)?;
        let length = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => break result.map_err(|error| convert_error(error, timeout))?,
            }
        };
        self.buffers.input_appended(length);
        Ok(length > 0)
    }

    /// An idle connection has no input, unless the server has closed it.
    fn is_open(&mut self) -> bool {
        let result = self.stream.set_nonblocking(true).and_then(|()| self.stream.peek(&mut [0]));
        result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && self.stream.set_nonblocking(false).is_ok()
    }
}

fn get_socket_timeout(timeout: NextTimeout) -> Result<Option<std::time::Duration>, Error> {
    if timeout.after.is_zero() {
        return Err(Error::Timeout(timeout.reason));
    }
    Ok(timeout.not_zero().map(|duration| *duration))
}

fn convert_error(error: io::Error, timeout: NextTimeout) -> Error {
    match error.kind() {
        ErrorKind::TimedOut | ErrorKind::WouldBlock => Error::Timeout(timeout.reason),
        _ => error.into(),
    }
}
