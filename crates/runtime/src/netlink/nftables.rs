//! Reads the kernel's nftables ruleset (`linux/netfilter/nf_tables.h`). Running `nft` would cost
//! milliseconds of CPU time, and would also load the sets of other programs.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;

use libc::c_int;
use socket2::Socket;

use super::{
    ATTRIBUTES_OFFSET, HEADER_LENGTH, build_attribute, dump_messages, exchange_message,
    find_attribute, find_number,
};
use crate::socket::create_netlink_socket;

/// The attribute with the name of the table, in the messages about a table and all of its parts.
const NFTA_TABLE_NAME: u16 = 1;
const NFTA_CHAIN_NAME: u16 = 3;
const NFTA_RULE_CHAIN: u16 = 2;
const NFTA_SET_NAME: u16 = 2;
const NFTA_SET_FLAGS: u16 = 3;
const NFTA_OBJ_NAME: u16 = 2;
const NFTA_OBJ_TYPE: u16 = 3;
const NFTA_OBJ_DATA: u16 = 4;
const NFTA_COUNTER_PACKETS: u16 = 2;
const NFTA_GEN_ID: u16 = 1;
const NFT_OBJECT_COUNTER: u32 = 1;

/// A table's family and name, as `nft` writes them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TableName<'a>(pub(crate) &'a str, pub(crate) &'a str);

impl fmt::Display for TableName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.0, self.1)
    }
}

impl TableName<'_> {
    /// Whether `message` describes this table or one of its parts.
    pub(crate) fn matches_message(self, message: &[u8]) -> bool {
        let attributes = message.get(ATTRIBUTES_OFFSET..).unwrap_or_default();
        find_name(attributes, NFTA_TABLE_NAME) == Some(self.1)
            && message[HEADER_LENGTH] == self.get_family()
    }

    fn get_family(self) -> u8 {
        (match self.0 {
            "ip" => libc::NFPROTO_IPV4,
            "ip6" => libc::NFPROTO_IPV6,
            "arp" => libc::NFPROTO_ARP,
            _ => libc::NFPROTO_INET,
        }) as u8
    }

    fn build_request(self, attributes: &[u8]) -> Vec<u8> {
        [&[self.get_family(), 0, 0, 0], &build_name(NFTA_TABLE_NAME, self.1)[..], attributes]
            .concat()
    }
}

/// A worker must keep it open, because closing it waits for a running transaction.
pub(crate) struct NftablesSocket(Socket);

impl NftablesSocket {
    pub(crate) fn open() -> io::Result<Self> {
        create_netlink_socket(libc::NETLINK_NETFILTER).map(Self)
    }

    /// The number that each transaction in this network namespace increases by one.
    pub(crate) fn read_generation(&self) -> io::Result<u32> {
        let attributes = self.send_request(libc::NFT_MSG_GETGEN, &[0; 4])?;
        Ok(find_number(&attributes, NFTA_GEN_ID).ok_or(io::ErrorKind::InvalidData)?)
    }

    /// The packet count of a named counter.
    pub(crate) fn read_counter(&self, table: TableName<'_>, name: &str) -> io::Result<u64> {
        let kind = build_attribute(NFTA_OBJ_TYPE, &NFT_OBJECT_COUNTER.to_be_bytes());
        let request = table.build_request(&[build_name(NFTA_OBJ_NAME, name), kind].concat());
        let answer = self.send_request(libc::NFT_MSG_GETOBJ, &request)?;
        let data = find_attribute(&answer, NFTA_OBJ_DATA);
        let count = data.and_then(|data| find_attribute(data, NFTA_COUNTER_PACKETS)?.first_chunk());
        Ok(u64::from_be_bytes(*count.ok_or(io::ErrorKind::InvalidData)?))
    }

    /// Whether `table` or, if one is given, its `chain` does not exist.
    pub(crate) fn is_absent(&self, table: TableName<'_>, chain: Option<&str>) -> io::Result<bool> {
        let (kind, attributes) = match chain {
            Some(name) => (libc::NFT_MSG_GETCHAIN, build_name(NFTA_CHAIN_NAME, name)),
            None => (libc::NFT_MSG_GETTABLE, Vec::new()),
        };
        match self.send_request(kind, &table.build_request(&attributes)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
            result => result.map(|_| false),
        }
    }

    pub(crate) fn list_chains(&self, table: TableName<'_>) -> io::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        self.dump_objects(libc::NFT_MSG_GETCHAIN, table, &[], |attributes| {
            names.extend(find_name(attributes, NFTA_CHAIN_NAME).map(str::to_owned));
        })?;
        Ok(names)
    }

    /// The named sets of `table` that have none of `excluded_flags`.
    pub(crate) fn list_sets(
        &self,
        table: TableName<'_>,
        excluded_flags: c_int,
    ) -> io::Result<BTreeSet<String>> {
        let excluded_flags = (excluded_flags | libc::NFT_SET_ANONYMOUS) as u32;
        let mut names = BTreeSet::new();
        self.dump_objects(libc::NFT_MSG_GETSET, table, &[], |attributes| {
            if find_number(attributes, NFTA_SET_FLAGS).unwrap_or(0) & excluded_flags == 0 {
                names.extend(find_name(attributes, NFTA_SET_NAME).map(str::to_owned));
            }
        })?;
        Ok(names)
    }

    /// A hash of `table`, without what packets change: sets with timeouts, and the rules of
    /// `counting_chain`.
    pub(crate) fn hash_table(&self, table: TableName<'_>, counting_chain: &str) -> io::Result<u64> {
        let mut hasher = DefaultHasher::new();
        for kind in [libc::NFT_MSG_GETTABLE, libc::NFT_MSG_GETCHAIN, libc::NFT_MSG_GETRULE] {
            self.dump_objects(kind, table, &[], |attributes| {
                if find_name(attributes, NFTA_RULE_CHAIN) != Some(counting_chain) {
                    attributes.hash(&mut hasher);
                }
            })?;
        }
        for name in self.list_sets(table, libc::NFT_SET_TIMEOUT)? {
            let name = build_name(NFTA_SET_NAME, &name);
            self.dump_objects(libc::NFT_MSG_GETSETELEM, table, &name, |it| it.hash(&mut hasher))?;
        }
        Ok(hasher.finish())
    }

    /// Passes the attributes of each object in `table` that the request `kind` lists.
    fn dump_objects(
        &self,
        kind: c_int,
        table: TableName<'_>,
        attributes: &[u8],
        mut handle_object: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let request = table.build_request(attributes);
        let result = dump_messages(&self.0, encode_kind(kind), &request, |message| {
            if table.matches_message(message) {
                handle_object(&message[ATTRIBUTES_OFFSET..]);
            }
        });
        result.or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }

    /// Returns the attributes in the first bytes of the answer.
    fn send_request(&self, kind: c_int, request: &[u8]) -> io::Result<Vec<u8>> {
        let mut answer = [0; 256];
        let length = exchange_message(&self.0, encode_kind(kind), 0, request, &mut answer)?;
        Ok(answer.get(ATTRIBUTES_OFFSET..length).unwrap_or_default().to_vec())
    }
}

/// The netlink type of the nftables message `kind`.
pub(crate) fn encode_kind(kind: c_int) -> u16 {
    (libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16
}

fn build_name(kind: u16, name: &str) -> Vec<u8> {
    build_attribute(kind, format!("{name}\0").as_bytes())
}

fn find_name(attributes: &[u8], kind: u16) -> Option<&str> {
    str::from_utf8(find_attribute(attributes, kind)?).ok()?.strip_suffix('\0')
}
