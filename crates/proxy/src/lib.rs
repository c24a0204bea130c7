//! The inner layer: QUIC subflows, reliable flows, datagrams and the coupled controller.
