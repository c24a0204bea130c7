//! A decoded history, indexed by shop, flow and link. Metrics, invariants and reports read it.

mod conditions;
mod flow;
mod noise;
mod run;
mod shop;
mod window;

pub(crate) use self::conditions::to_timestamp;
pub(crate) use self::flow::{Datagram, FlowHistory, StreamHistory, find_datagrams};
pub(crate) use self::run::{LinkHistory, RunHistory};
pub(crate) use self::shop::ShopHistory;
pub(crate) use self::window::Window;
